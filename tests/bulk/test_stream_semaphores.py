import time
from concurrent.futures import ThreadPoolExecutor
from threading import Barrier

import pytest

from shardwire.bulk import cores
from shardwire.scan import chunk_writer


@pytest.mark.parametrize(("is_link_bound", "expected_count"), [(False, 1), (True, 3)])
def test_bulk_process_compresses_for_as_many_streams_as_it_has_cores(
    monkeypatch, is_link_bound, expected_count
):
    running, counts, barrier = [], [], Barrier(expected_count, timeout=60)

    def compress_chunk(table, effort):
        running.append(table)
        barrier.wait()
        time.sleep(0.01)
        counts.append(len(running))
        running.remove(table)

    monkeypatch.setattr(chunk_writer, "compress_chunk", compress_chunk)
    monkeypatch.setattr(cores, "_stream_semaphores", {})
    cores.limit_computing_streams(3)
    with ThreadPoolExecutor(9) as pool:
        list(pool.map(lambda i: chunk_writer._encode_part(i, 1, False, is_link_bound), range(9)))

    assert max(counts) == expected_count
