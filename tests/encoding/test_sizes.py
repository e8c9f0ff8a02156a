"""Each encoding is chosen for the data that it suits. Sizes are deterministic, unlike times."""

import argparse
import inspect
import pydoc_data.topics

import numpy as np
import pyarrow as pa
import pytest

from benchmarks.codecs import write_ipc
from benchmarks.tables import generate_sentences
from shardwire import encoding
from shardwire.sample_data import generate_events

ROW_COUNT = 30_000


def generate_tokens(rng, count, byte_count=16):
    return pa.array([rng.bytes(byte_count).hex() for _ in range(count)])


COLUMNS = {
    "random integers": lambda rng: rng.integers(-(2**63), 2**63, ROW_COUNT),
    "few wide integers": lambda rng: rng.choice(rng.integers(2**62, size=20), ROW_COUNT),
    "thousands of floats": lambda rng: rng.choice(rng.random(3000), ROW_COUNT),
    "short runs": lambda rng: rng.random(ROW_COUNT // 3).repeat(3),
    "long runs": lambda rng: rng.integers(2**40, size=ROW_COUNT // 500).repeat(500),
    "short period": lambda rng: np.resize(rng.integers(1000, size=365), ROW_COUNT),
    "long period": lambda rng: np.resize(rng.integers(100_000, size=5000), ROW_COUNT),
    "sawtooth": lambda rng: np.arange(ROW_COUNT) % 24,
    "outliers": lambda rng: (
        rng.integers(100, size=ROW_COUNT) << 50 * (rng.random(ROW_COUNT) < 0.01)
    ),
    "mostly zero": lambda rng: rng.random(ROW_COUNT) * (rng.random(ROW_COUNT) < 0.05),
    "half NaN": lambda rng: np.where(rng.random(ROW_COUNT) < 0.5, np.nan, rng.random(ROW_COUNT)),
    "normal floats": lambda rng: rng.standard_normal(ROW_COUNT),
    "widened float32": lambda rng: rng.standard_normal(ROW_COUNT, np.float32).astype(np.float64),
    "whole seconds in ns": lambda rng: rng.integers(10**8, size=ROW_COUNT) * 10**9,
    "aligned addresses": lambda rng: rng.integers(2**20, size=ROW_COUNT) << 32,
    "sorted booleans": lambda rng: np.arange(ROW_COUNT) > 1234,
    "rare booleans": lambda rng: rng.random(ROW_COUNT) < 0.01,
    "source code": lambda rng: inspect.getsource(argparse).splitlines(),
    "English prose": lambda rng: "\n".join(pydoc_data.topics.topics.values()).splitlines(),
    "log lines": lambda rng: [
        f"{time} INFO worker {worker} finished the task without errors in {time % 97} ms"
        for time, worker in rng.integers(10**6, size=(5000, 2)) // [1, 10**4]
    ],
    "hex tokens": lambda rng: generate_tokens(rng, ROW_COUNT),
    "repeated tokens": lambda rng: generate_tokens(rng, 9000).take(
        rng.integers(9000, size=ROW_COUNT)
    ),
    "cyclic tokens": lambda rng: generate_tokens(rng, 2000).take(np.arange(ROW_COUNT) % 2000),
    "URLs": lambda rng: [
        f"https://s3.example/item/{key}?page=1" for key in rng.integers(10**9, size=ROW_COUNT)
    ],
    "random binary": lambda rng: [rng.bytes(100) for _ in range(3000)],
}


def measure_wire_bytes(blocks, effort):
    payload = encoding.compress_chunk(encoding.borrow_table([blocks]), effort)
    outputs = [~block for block in blocks]
    encoding.decompress_chunk(payload, encoding.borrow_table([outputs]))
    assert b"".join(outputs) == b"".join(blocks)
    return len(payload)


@pytest.mark.parametrize("effort", range(2, encoding.MAX_EFFORT + 1))
@pytest.mark.parametrize("name", COLUMNS)
def test_wire_size_is_no_worse_than_ipc_with_zstd(name, effort):
    batch = pa.record_batch({"column": COLUMNS[name](np.random.default_rng(0))})
    # The lower efforts skip passes that save little.
    allowance = len(batch) // 4 if effort == 2 else 0
    wire_bytes = measure_wire_bytes(encoding.encode_batch(batch), effort)
    ipc_bytes = len(write_ipc(batch))
    assert wire_bytes <= 1.03 * ipc_bytes + allowance


def test_sensor_events_shrink_with_each_effort():
    blocks = encoding.encode_batch(generate_events(0, 0, 131_072))
    assert sum(map(len, blocks)) / 131_072 < 25
    for effort, max_row_bytes in enumerate([17.5, 17.2, 15.8, 14.3], start=1):
        assert measure_wire_bytes(blocks, effort) / 131_072 < max_row_bytes


def test_words_take_less_than_zstd_matches():
    rng = np.random.default_rng(0)
    batch = pa.record_batch({"text": generate_sentences(rng, rng.integers(0, 40, 5000))})
    assert measure_wire_bytes(encoding.encode_batch(batch), 2) < 0.8 * len(write_ipc(batch))


def test_column_that_depends_on_an_earlier_one_is_nearly_free():
    rng = np.random.default_rng(0)
    keys = rng.integers(500, size=ROW_COUNT)
    dependent = pa.array(rng.integers(2**40, size=500)[keys], mask=rng.random(ROW_COUNT) < 0.01)
    blocks = encoding.encode_batch(pa.record_batch({"key": keys, "dependent": dependent}))
    key_bytes = measure_wire_bytes(blocks[:1], encoding.MAX_EFFORT)
    assert measure_wire_bytes(blocks, encoding.MAX_EFFORT) < 1.15 * key_bytes


def test_gather_merges_and_prunes_dictionaries():
    first = encoding.encode_column(pa.array(["a", "b", "c"] * 50))
    second = encoding.encode_column(pa.array(["b", "d", "e"] * 50))
    indices = np.array([0, 1, 3], np.int32)
    [block] = encoding.gather_blocks([([first], indices), ([second], indices)])
    assert encoding.decode_dictionary(block, pa.string()).dictionary.to_pylist() == ["a", "b", "d"]


def test_size_of_floats_grows_steadily_with_their_exceptions():
    """PS1: a quarter of `x * 1.8 + 32` are exceptions, and its pieces differed by half."""
    generator, row_count = np.random.default_rng(0), 20_000
    decimals, others = generator.integers(0, 100_000, row_count) / 100, generator.random(row_count)
    for share in np.arange(0.2, 0.4, 0.02):
        values = np.where(generator.random(row_count) < share, others, decimals)
        assert 8 * len(encoding.encode_column(pa.array(values))) / row_count < 18 + 64 * share
