"""All clients of a SQLite catalog use the file that its path names now."""

import pytest

from shardwire.catalog import Transaction
from shardwire.catalog.backend import KeyRange


@pytest.mark.parametrize("harness", ["sqlite"], indirect=True)
@pytest.mark.parametrize("pattern", ["catalog.db", "catalog.db*"])
async def test_backends_reopen_a_deleted_file(harness, tmp_path, pattern):
    backends = [harness.create_backend() for _ in range(2)]
    for backend in backends:
        await backend.commit(Transaction(puts={"old": b""}))
        await backend.read([])
    for path in list(tmp_path.glob(pattern)):
        path.unlink()

    for key, backend in zip("ab", backends, strict=True):
        await backend.commit(Transaction(puts={key: b""}))

    for backend in (*backends, harness.create_backend()):
        (entries,) = (await backend.read([KeyRange("a", "z")])).ranges
        assert [entry.key for entry in entries] == ["a", "b"]
