import random

import pytest
import xxhash

from shardwire.system.checksum import compute_checksum


@pytest.mark.parametrize("size", [0, 1, 1 << 16, (1 << 16) + 1, 300_001, 1 << 19, (1 << 19) + 1])
def test_checksum_is_the_xxh3_digest_at_every_size(size):
    content = random.Random(size).randbytes(size)
    assert compute_checksum(content) == xxhash.xxh3_64_intdigest(content)
