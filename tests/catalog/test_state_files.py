"""A damaged state file yields no wrong record."""

import asyncio

import pytest

from shardwire.catalog import encode_record
from shardwire.catalog.state_files import StateFileWriter, load_state_file, save_state_file
from shardwire.errors import CorruptDataError

RECORD = {"revision": 5}


def test_flipped_bits_and_truncations_are_detected(tmp_path):
    save_state_file(path := tmp_path / "origin", RECORD)
    assert load_state_file(path, dict) == RECORD
    content = path.read_bytes()
    for index, byte in enumerate(content):
        suffixes = [bytes([byte ^ 1 << bit]) + content[index + 1 :] for bit in range(8)]
        for suffix in (b"", *suffixes):
            path.write_bytes(content[:index] + suffix)
            with pytest.raises(CorruptDataError, match="origin is damaged"):
                load_state_file(path, dict)


def test_file_without_checksum_is_read(tmp_path):
    (path := tmp_path / "origin").write_bytes(encode_record(RECORD))

    assert load_state_file(path, dict) == RECORD


def test_copy_in_store_waits_for_its_directory(tmp_path, caplog):
    """ZO2: `mv` would nest a renamed store inside a recreated directory."""
    path = tmp_path / "store/catalog-state"
    writer = StateFileWriter(path, is_durable=False)

    asyncio.run(writer.save_record(RECORD))
    assert not path.parent.exists()
    assert not caplog.records

    path.parent.mkdir()
    asyncio.run(writer.save_record(RECORD))
    assert load_state_file(path, dict) == RECORD
