#!/bin/sh
# Unpack the distribution's etcd into .tools/bin. Needs apt but not root, and starts no service.
set -eu

output_directory=$(cd "$(dirname "$0")/.." && pwd)/.tools/bin
if command -v etcd >/dev/null || [ -x "$output_directory/etcd" ]; then
    exit 0
fi
if ! command -v apt-get >/dev/null; then
    echo "install-etcd.sh: apt-get is missing; install etcd with your package manager" >&2
    exit 1
fi

work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

if ! apt-get -qq download etcd-server 2>/dev/null; then
    # The system's package lists are missing or stale, and only root can update them.
    mkdir -p lists/partial cache
    set -- -qq -o "Dir::State::Lists=$PWD/lists" -o "Dir::Cache=$PWD/cache"
    apt-get "$@" update
    apt-get "$@" download etcd-server
fi
dpkg -x etcd-server_*.deb package
install -D package/usr/bin/etcd "$output_directory/etcd"
echo "Installed $output_directory/etcd"
