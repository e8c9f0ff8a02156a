"""The memory limit of compiled key sets."""

import weakref
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import numpy as np
import pyarrow as pa
import pytest

import shardwire
from shardwire.client.keys import KeyUpload
from shardwire.expressions.subsets import compile_subset
from shardwire.model.subset import Subset
from shardwire.scan import key_filters
from shardwire.scan.admission import SenderBusyError
from shardwire.scan.key_filters import MIN_LIMIT_BYTES, KeyFilterCache
from tests.template_process import call_in_new_process


def load_filter(cache, digest, byte_count, during_compilation=lambda: None):
    def compile_filter(reserve_bytes):
        reserve_bytes(2 * byte_count)
        during_compilation()
        return SimpleNamespace(byte_count=byte_count)

    return cache.load_filter((digest, None), 0, compile_filter)


def test_compilation_reserves_its_peak_until_it_ends():
    def load_others():
        with pytest.raises(SenderBusyError):
            load_filter(cache, "second", MIN_LIMIT_BYTES // 4 * 3)
        load_filter(cache, "small", 1000)

    cache = KeyFilterCache()
    first = load_filter(cache, "first", MIN_LIMIT_BYTES // 4 * 3, load_others)
    load_filter(cache, "second", MIN_LIMIT_BYTES // 4 * 3)
    assert load_filter(cache, "first", 0) is first


def test_only_idle_or_released_filters_make_room(monkeypatch):
    cache, byte_count = KeyFilterCache(), 2 * MIN_LIMIT_BYTES
    load_filter(cache, "first", byte_count)
    with pytest.raises(SenderBusyError):
        load_filter(cache, "second", byte_count)
    cache.retain_filters({"second"})
    second = load_filter(cache, "second", byte_count)
    monkeypatch.setattr(key_filters, "MIN_IDLE_SECONDS", 0)
    load_filter(cache, "third", byte_count)
    assert load_filter(cache, "second", byte_count) is not second


def test_refused_keys_are_read_once_and_freed():
    def compile_filter(reserve_bytes):
        content = np.zeros(1)
        references.append(weakref.ref(content))
        reserve_bytes(2 * MIN_LIMIT_BYTES)

    cache, references = KeyFilterCache(), []
    load_filter(cache, "first", 2 * MIN_LIMIT_BYTES)
    for _ in range(3):
        with pytest.raises(SenderBusyError):
            cache.load_filter(("second", None), 0, compile_filter)
    assert [reference() is None for reference in references] == [True]


def measure_key_filter():
    allocated_bytes = pa.total_allocated_bytes()
    keys = pa.record_batch({"name": pa.array(range(100_000)).cast(pa.string())})
    row_filter, key_bytes = compile_subset(None, Subset(), keys, keys.schema), keys.nbytes
    del keys
    return pa.total_allocated_bytes() - allocated_bytes, key_bytes, row_filter.byte_count


def test_filter_does_not_keep_the_decoded_keys():
    retained_bytes, key_bytes, filter_bytes = call_in_new_process(measure_key_filter)
    assert retained_bytes < key_bytes / 2 < filter_bytes


def test_narrow_keys_count_their_compiled_size():
    keys = dict.fromkeys(map(str, range(64)), np.zeros(3_000_000, np.int8))
    with pytest.raises(shardwire.InvalidRequestError, match="byte count of the keys"):
        KeyUpload(None, keys)


def test_pulls_and_reads_beyond_the_limit_take_turns():
    def select_rows(index):
        keys = {"id": np.arange(index, 100_000, 4)}
        if index % 2:
            return mother.read("ids", keys=keys).read_all() == pa.table(keys)
        lab.pull("mother", "ids", name=f"ids_{index}", keys=keys).wait(60)
        return lab.read(f"ids_{index}").read_all() == pa.table(keys)

    preload = ["tests.scan.small_key_limit"]
    with (
        shardwire.LocalPlatform({"mother": 2, "lab": 2}, preload=preload) as platform,
        ThreadPoolExecutor(4) as executor,
    ):
        mother, lab = platform.connect("mother"), platform.connect("lab")
        mother.write("ids", {"id": np.arange(100_000)})
        assert all(executor.map(select_rows, range(4)))
