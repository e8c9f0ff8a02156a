"""Entry point of `python -m shardwire`."""

import sys

from shardwire.cli.main import main

if __name__ == "__main__":
    sys.exit(main())
