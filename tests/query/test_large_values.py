"""Changes beside a value that exceeds the size of an extent."""

import numpy as np

import shardwire

MIB = 1 << 20


def test_upsert_in_a_wide_row_copies_no_large_value():
    """VL7: the note exceeds its column's share of an extent."""
    payloads, note = [b"", np.random.default_rng(0).bytes(100 * MIB), b""], "n" * 200_000
    columns = {"id": [1, 2, 3], "note": [""] * 3, "payload": payloads}
    columns |= {f"extra_{index}": [0] * 3 for index in range(300)}
    with shardwire.LocalPlatform({"lab": 1}, node_memory_bytes=160 * MIB, core_count=2) as platform:
        client = platform.connect("lab")
        client.write("files", columns)

        assert client.upsert("files", {"id": [2], "note": [note]}, on="id").updated_row_count == 1

        assert client.read("files").read_all().to_pydict() == columns | {"note": ["", note, ""]}
