"""Scans of an array with one flipped bit in one copy."""

from pathlib import Path

import numpy as np
import pytest

import shardwire
from tests.polling import wait_until

ROW_INDEX = 1234


@pytest.fixture(scope="module")
def platform():
    with shardwire.LocalPlatform({"source": 2, "lab": 1}, node_memory_bytes=32 << 20) as platform:
        yield platform


def find_stored_bytes(node, content):
    for path in filter(Path.is_file, Path(node.config.store_directory).rglob("*")):
        if (offset := path.read_bytes().find(content)) >= 0:
            return path, offset
    return None


def flip_stored_bit(node, content):
    path, offset = find_stored_bytes(node, content)
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(bytes([content[0] ^ 1]))


def write_corrupt_array(platform, name):
    """Return the node with the corrupt copy, and the original value."""
    # Random values that span 63 bits from a minimum of 0 are stored verbatim.
    amounts = np.random.default_rng(list(name.encode())).integers(0, 2**63, 40_000)
    amounts[::100] = 0
    source = platform.connect("source")
    source.write(name, {"id": np.arange(len(amounts)), "amount": amounts}, replicas=2)
    source.read(name).read_all()
    node = platform.get_node("source", source.describe(name).shards[0].node)
    flip_stored_bit(node, amounts[ROW_INDEX].tobytes())
    return node, amounts[ROW_INDEX]


@pytest.mark.parametrize(
    ("name", "sql"),
    [
        ("listed", "SELECT amount FROM listed WHERE id = {id}"),
        ("filtered", "SELECT count(*) * {amount} FROM filtered WHERE amount = {amount}"),
        ("total", "SELECT max(amount) FROM total WHERE id = {id}"),
        ("grouped", "SELECT sum(amount) FROM grouped GROUP BY id HAVING id = {id}"),
        ("computed", "SELECT max(amount + 0) FROM computed WHERE id = {id}"),
    ],
)
def test_query_uses_the_intact_copy(platform, name, sql):
    _, amount = write_corrupt_array(platform, name)

    result = platform.connect("source").query(sql.format(id=ROW_INDEX, amount=amount))

    assert result[0].to_pylist() == [amount]


def test_count_uses_the_intact_copy_and_triggers_repair(platform):
    (node, amount), lab = write_corrupt_array(platform, "pulled"), platform.connect("lab")

    lab.pull("source", "pulled", where=f"amount = {amount}").wait(60)

    assert lab.read("pulled").read_all()["id"].to_pylist() == [ROW_INDEX]
    wait_until(lambda: find_stored_bytes(node, amount.tobytes()))


def test_update_of_another_row_keeps_the_intact_value(platform):
    (_, amount), source = write_corrupt_array(platform, "updated"), platform.connect("source")

    assert source.update("updated", {"amount": "0"}, where=f"id = {ROW_INDEX + 1}") == 1

    assert source.read("updated").read_all()["amount"][ROW_INDEX].as_py() == amount


def test_rows_without_an_intact_copy_are_reported_as_lost(platform):
    node, amount = write_corrupt_array(platform, "lost")
    flip_stored_bit(platform.get_node("source", 1 - node.config.node), amount.tobytes())

    with pytest.raises(
        shardwire.DataUnavailableError, match=r"rows \[0, \d+\) of array 'lost' are lost"
    ):
        platform.connect("source").query("SELECT sum(amount) FROM lost")
