import pytest

import shardwire


@pytest.fixture(scope="module")
def platform():
    with shardwire.LocalPlatform({"lab": 3}) as platform:
        yield platform


@pytest.fixture
def reads(monkeypatch):
    """The keyword arguments of each call of Client.read in this process."""
    calls, read = [], shardwire.Client.read

    def record_read(self, name, **arguments):
        calls.append(arguments)
        return read(self, name, **arguments)

    monkeypatch.setattr(shardwire.Client, "read", record_read)
    return calls
