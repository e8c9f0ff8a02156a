from pathlib import Path

import numpy as np
import pytest

import shardwire


def test_status_counts_a_corrupt_copy_as_soon_as_a_read_has_found_it():
    with shardwire.LocalPlatform({"lab": 1}) as platform:
        client = platform.connect("lab")
        client.write("numbers", {"x": np.random.default_rng(0).random(100_000)})
        assert client.get_status().under_replicated_bytes == 0
        store_directory = platform.get_node("lab", 0).config.store_directory
        with Path(store_directory, "segment").open("r+b") as segment:
            segment.seek(400_000)
            segment.write(b"corrupt block")

        with pytest.raises(shardwire.DataUnavailableError):
            client.query("SELECT sum(x) FROM numbers")

        assert client.get_status().under_replicated_bytes > 0
