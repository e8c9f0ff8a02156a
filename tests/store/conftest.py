import tempfile
from pathlib import Path

import pytest


@pytest.fixture
def store_directory():
    with tempfile.TemporaryDirectory(dir="/dev/shm", prefix="store-test-") as directory:
        yield Path(directory)
