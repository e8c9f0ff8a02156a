import asyncio
import inspect
from itertools import count

import pytest

from shardwire.catalog import Catalog, Transaction
from shardwire.catalog.backend import KeyRange, get_prefix_stop
from shardwire.catalog.factory import create_backend
from shardwire.config import CatalogConfig
from shardwire.local.etcd import EtcdCluster, find_etcd


class CatalogHarness:
    """Runs coroutines against one catalog, with any number of clients."""

    def __init__(self, config, directory):
        self.config = config
        self._directory = directory
        self._runner = asyncio.Runner()
        self._backends = []
        self._writer_indices = count()
        self.run = self._runner.run
        self.run(self.erase())

    def create_backend(self):
        self._backends.append(create_backend(self.config, str(next(self._writer_indices))))
        return self._backends[-1]

    async def open(self, node=0):
        return await Catalog.open(self.create_backend(), self._directory / f"node-{node}")

    async def erase(self):
        backend = self.create_backend()
        page = KeyRange("", get_prefix_stop(""), keys_only=True, limit=100)
        while entries := (await backend.read([page])).ranges[0]:
            keys = [entry.key for entry in entries if entry.key != self._get_own_slot_key()]
            if not keys:
                return
            await backend.commit(Transaction(deletes=keys))

    def _get_own_slot_key(self):
        return f".writers/{len(self._backends) - 1}/0"

    def close(self):
        for backend in self._backends:
            self.run(backend.close())
        self._runner.close()


@pytest.fixture(scope="module")
def etcd(tmp_path_factory):
    if find_etcd() is None:
        pytest.skip("etcd is not installed: run scripts/install-etcd.sh")
    with EtcdCluster(tmp_path_factory.mktemp("etcd")) as cluster:
        yield cluster


@pytest.fixture(params=["sqlite", "etcd"])
def harness(request, tmp_path):
    if request.param == "etcd":
        config = request.getfixturevalue("etcd").config
    else:
        config = CatalogConfig(sqlite_path=str(tmp_path / "catalog.db"))
    harness = CatalogHarness(config, tmp_path)
    yield harness
    harness.close()


@pytest.fixture
def catalog(harness):
    return harness.run(harness.open())


@pytest.hookimpl(tryfirst=True)
def pytest_pyfunc_call(pyfuncitem):
    """Run this directory's coroutine tests on the event loop of their harness."""
    if not inspect.iscoroutinefunction(pyfuncitem.obj):
        return None
    fixtures = pyfuncitem.funcargs
    arguments = {name: fixtures[name] for name in inspect.signature(pyfuncitem.obj).parameters}
    fixtures["harness"].run(pyfuncitem.obj(**arguments))
    return True
