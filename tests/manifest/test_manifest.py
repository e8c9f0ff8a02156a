"""The manifest's table, its stored form and row lineage, each against a plain list."""

from unittest.mock import Mock, patch

import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from shardwire.errors import VersionMismatchError
from shardwire.manifest import lineage, storage
from shardwire.manifest.deletions import decode_deletion_vector, encode_deletion_vector
from shardwire.manifest.history import list_edits
from shardwire.manifest.pages import MAX_PAGE_EXTENT_COUNT, NO_HOLDER
from shardwire.manifest.table import build_manifest
from shardwire.model.metadata import Extent, generate_id
from shardwire.store import BlockStore
from tests.arrays.test_placement import build_member


def build_extents(count):
    return [
        Extent(
            generate_id(),
            i + 1,
            8 * i,
            4 * i,
            (0, 5)[: 1 + i % 2],
            b"",
            (("o", 0, i),) * (i % 2),
            i % 3,
        )
        for i in range(count)
    ]


@settings(deadline=None, max_examples=30)
@given(st.integers(1, 900), st.data())
def test_edits_match_a_list_and_keep_pages_half_full(count, data):
    expected = build_extents(count)
    manifest = build_manifest(expected)
    for _ in range(3):
        sizes = st.sampled_from([0, 1, 2, 300])
        edits = data.draw(st.dictionaries(st.integers(0, len(expected) - 1), sizes, max_size=4))
        removed = range(data.draw(st.integers(0, len(expected))))[data.draw(st.slices(900))]
        edits = {
            index: build_extents(size)
            for index, size in (dict.fromkeys(removed, 0) | edits).items()
        }
        added = build_extents(1)
        manifest = build_manifest(manifest.replace_extents(edits), added)
        expected = [new for i, old in enumerate(expected) for new in edits.get(i, [old])] + added

    assert list(manifest) == manifest[:] == expected
    assert manifest.ids.tolist() == [extent.id for extent in expected]
    assert np.diff(manifest.row_offsets).tolist() == [extent.row_count for extent in expected]
    assert [tuple(row[row != NO_HOLDER]) for row in manifest.holders] == [
        e.holders for e in expected
    ]
    assert len(manifest.pages) <= 2 * len(expected) / MAX_PAGE_EXTENT_COUNT + 3


def test_change_of_one_extent_stores_one_page(tmp_path):
    store = BlockStore(tmp_path, 1 << 30)
    directory = Mock(list_members=lambda: [build_member(0)], list_unresponsive_nodes=lambda _: ())
    context = Mock(store=store, config=Mock(node=0), directory=directory)
    expected = build_extents(13_000)
    first = storage.save_manifest(context, "writer", 0, expected, 1)
    whole_bytes = store.get_usage().used_bytes

    expected[7000:7001] = build_extents(9)
    edited = storage.load_manifest(context, first).replace_extents({7000: expected[7000:7009]})
    second = storage.save_manifest(context, "writer", 0, edited, 1)

    assert store.get_usage().used_bytes < 1.03 * whole_bytes
    store.free([first.manifest_id], "writer")
    without_base = storage.save_manifest(context, "writer", 0, edited, 1)
    for shard in (second, without_base):
        with patch.object(storage, "_cache", storage._ManifestCache()):
            assert list(storage.load_manifest(context, shard)) == expected
    store.free([second.manifest_id, without_base.manifest_id], "writer")
    assert store.get_usage().used_bytes == 0
    store.close()


def test_format_1_opens_and_a_later_format_is_refused():
    def decode_format(version):
        data = bytes([version]) + msgspec.msgpack.encode([["id", 3, 24, 16, [1, 2]]])
        return storage.decode_manifest("manifest", lambda _: {0: np.frombuffer(data, np.uint8)})

    assert list(decode_format(1)) == [Extent("id", 3, 24, 16, (1, 2))]
    with pytest.raises(VersionMismatchError, match="format version 3"):
        decode_format(3)


def list_identities(runs):
    return [(origin, index) for origin, start, stop in runs for index in range(start, stop)]


@given(st.lists(st.integers(1, 30), min_size=1, max_size=40), st.data())
def test_merge_and_slice_keep_row_identities_or_record_them(row_counts, data):
    extents = [Extent(str(index), count, 0, 0, ()) for index, count in enumerate(row_counts)]
    merged = lineage.concatenate_ancestries(extents)
    expected = [(extent.id, index) for extent in extents for index in range(extent.row_count)]
    if len(extents) > lineage.MAX_RUN_COUNT:
        [edit] = list_edits(merged.history)
        assert list_identities(edit.parent) == expected and not edit.runs
        expected = [(edit.origin, index) for index in range(len(expected))]
    assert list_identities(merged.lineage) == expected

    start, stop = sorted(data.draw(st.sets(st.integers(0, len(expected)), min_size=2, max_size=2)))
    sliced = lineage.slice_ancestry(merged, start, stop)
    assert list_identities(sliced.lineage) == expected[start:stop]


@pytest.mark.parametrize("share", [0.0001, 0.04, 0.5, 0.999])
def test_deletion_vector_is_exact_and_at_most_a_bit_per_row(share):
    is_deleted = np.random.default_rng(0).random(100_001) < share
    block = encode_deletion_vector(is_deleted)

    assert np.array_equal(decode_deletion_vector(block, len(is_deleted)), is_deleted)
    assert len(block) < 256 + min(len(is_deleted) / 8, 3 * is_deleted.sum())
