"""A damaged checkpoint yields no wrong revision or entry."""

from shardwire.catalog import encode_record
from shardwire.catalog.checkpoint import load_checkpoint, save_checkpoint


async def test_flipped_bit_yields_only_intact_entries(catalog):
    await catalog.transact({}, {"first": b"one", "second": b"two"})
    await save_checkpoint(catalog)
    expected, path = await load_checkpoint(catalog), catalog.commit_log.directory / "checkpoint"
    content = path.read_bytes()
    for index, byte in enumerate(content):
        path.write_bytes(content[:index] + bytes([byte ^ 1]) + content[index + 1 :])

        checkpoint = await load_checkpoint(catalog)

        assert checkpoint == expected or checkpoint.revision == 0, f"{index=}"
        assert all(entry in expected.entries for entry in checkpoint.entries), f"{index=}"
        if index == content.index(b"one"):
            assert [entry.key for entry in checkpoint.entries] == ["second"]


async def test_checkpoint_without_checksums_is_read(catalog):
    await catalog.transact({}, {"key": b"value"})
    await save_checkpoint(catalog)
    expected = await load_checkpoint(catalog)
    content = encode_record({"revision": expected.revision, "entries": expected.entries})
    (catalog.commit_log.directory / "checkpoint").write_bytes(content)

    assert expected.entries and await load_checkpoint(catalog) == expected
