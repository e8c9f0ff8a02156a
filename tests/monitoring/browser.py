"""Loads a node's status page in headless Chromium."""

import shutil
import subprocess
import tempfile
from urllib.parse import quote

CHROMIUM = shutil.which("chromium") or shutil.which("chromium-browser")


def load_page(address, token, *options):
    """Return the DOM after two refreshes. The browser can reach no host but `address`."""
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as profile_directory:
        command = [
            CHROMIUM,
            "--headless",
            "--no-sandbox",
            "--disable-gpu",
            "--disable-background-networking",
            "--no-proxy-server",
            f"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE {address.rpartition(':')[0]}",
            "--ignore-certificate-errors",
            f"--user-data-dir={profile_directory}",
            "--virtual-time-budget=3000",
            "--dump-dom",
            *options,
            f"https://user:{quote(token, safe='')}@{address}/",
        ]
        return subprocess.run(
            command, capture_output=True, text=True, timeout=60, check=True
        ).stdout
