import numpy as np

from shardwire.rpc.buffers import merge_buffers

SIZE = 1 << 16


def test_only_consecutive_adjacent_buffers_are_merged():
    memory = np.random.default_rng(0).integers(0, 256, 5 * SIZE, np.uint8)
    parts = np.split(memory, 5)
    buffers = [parts[1], parts[2].view(np.int64), b"", parts[4], parts[3]]
    views = merge_buffers(buffers)
    assert list(map(len, views)) == [2 * SIZE, SIZE, SIZE]
    assert b"".join(views) == b"".join(map(bytes, buffers))


def test_merged_view_writes_to_every_buffer():
    memory = np.zeros(3 * SIZE, np.uint8)
    (view,) = merge_buffers(np.split(memory, 3)[:2])
    view[:] = b"\1" * len(view)
    assert memory[: 2 * SIZE].all()
    assert not memory[2 * SIZE :].any()
