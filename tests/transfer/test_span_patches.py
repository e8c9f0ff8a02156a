"""The pure parts of patching a span, each against a plain list of rows."""

import numpy as np
import pyarrow as pa
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from shardwire.encoding import decode_column, encode_column
from shardwire.encoding.bitmaps import build_bitmap
from shardwire.encoding.intervals import digest_bitmap
from shardwire.errors import CorruptDataError
from shardwire.manifest import history, lineage
from shardwire.manifest.provenance import Span
from shardwire.manifest.table import build_manifest
from shardwire.manifest.tracing import trace_spans
from shardwire.model.metadata import Extent
from shardwire.scan.locating_messages import Patch, PatchContent, RowChange, encode_patch
from shardwire.scan.span_changes import compare_span
from shardwire.scan.spans import choose_parity_bytes
from shardwire.system.checksum import compute_checksum
from shardwire.transfer.reuse.patches import SpanPatch, apply_patches, derive_ancestry


def describe_span(is_selected, parity_bytes, origin="origin", start=0):
    bitmap = build_bitmap(np.flatnonzero(is_selected).astype(np.int32), len(is_selected))
    digest = b"" if is_selected.all() else digest_bitmap(bitmap, parity_bytes)
    return Span(int(is_selected.sum()), origin, start, start + len(is_selected), digest)


def build_extent(key, row_count, ancestry=lineage.NEW_ORIGIN):
    return lineage.assign_ancestry(Extent(key, row_count, 0, 0, (0,)), ancestry)


def choose_ranks(rng, row_count):
    start = rng.integers(row_count)
    ranks = np.arange(start, min(row_count, start + rng.choice([1, 5, 300])))
    return ranks[(rng.random(len(ranks)) < rng.choice([0.1, 1])) | (ranks == start)]


def change_randomly(rng, extents, allows_splits):
    """Each item is an extent, and a matrix of each row's key, value and whether it is selected."""
    index = rng.integers(len(extents))
    (extent, rows), key = extents[index], rng.bytes(8).hex()
    ranks, action = choose_ranks(rng, len(rows)), rng.integers(6)
    if action == 0 and len(ranks) < len(rows):
        ancestry, rows = lineage.record_delete(extent, ranks), np.delete(rows, ranks, axis=0)
        extents[index] = build_extent(key, len(rows), ancestry), rows
    elif action in (1, 2, 3):
        field_id, rows = ["value", "filter", "other"][action - 1], rows.copy()
        rows[ranks, 1] += field_id == "value"
        rows[ranks, 2] ^= (field_id == "filter") * rng.integers(2, size=len(ranks))
        ancestry = lineage.record_update(extent, ranks, [field_id])
        extents[index] = build_extent(key, len(rows), ancestry), rows
    elif action == 4:
        run = extents[index : index + rng.choice([2, 40])]
        ancestry = lineage.concatenate_ancestries([each for each, _ in run])
        rows = np.concatenate([each for _, each in run])
        extents[index : index + len(run)] = [(build_extent(key, len(rows), ancestry), rows)]
    elif action == 5 and ranks[0] and allows_splits:
        cut, ancestry = int(ranks[0]), lineage.get_ancestry(extent)
        extents[index : index + 1] = [
            (build_extent(f"{key}{a}", b - a, lineage.slice_ancestry(ancestry, a, b)), rows[a:b])
            for a, b in ((0, cut), (cut, len(rows)))
        ]


@settings(deadline=None)
@given(seed=st.integers(0, 1 << 32), allows_splits=st.booleans())
def test_difference_turns_a_span_into_the_current_selection(seed, allows_splits):
    rng, extents, spans, old_rows = np.random.default_rng(seed), [], [], []
    for index in range(rng.choice([2, 40])):
        keys = np.arange(400 * index, 400 * (index + 1))
        rows = np.column_stack([keys, keys, rng.random(400) < rng.choice([0.1, 0.6, 1])])
        run = ("appends", 400 * index, 400 * (index + 1)) if seed % 2 else (str(index), 0, 400)
        extents.append((build_extent(str(index), 400, lineage.Ancestry((run,))), rows))
        for start, stop in ((0, 130), (130, 400)):
            is_selected = rows[start:stop, 2] > 0
            spans.append(describe_span(is_selected, 960, run[0], run[1] + start))
            old_rows.append(rows[start:stop])
    for _ in range(rng.integers(30)):
        change_randomly(rng, extents, allows_splits)
    manifest = build_manifest([extent for extent, _ in extents])

    traces = trace_spans(manifest, spans, frozenset({"value", "filter"}))

    for span, old, trace in zip(spans, old_rows, traces, strict=True):
        holders = [rows for _, rows in extents if np.isin(rows[:, 0], old[:, 0]).any()]
        if trace is None:
            assert not holders or allows_splits
            continue
        current = extents[trace.extent_index][1][trace.first_row :][: trace.stop - trace.start]
        assert np.array_equal(current, holders[0][np.isin(holders[0][:, 0], old[:, 0])])
        changes = [
            RowChange(bounds.tobytes(), ids is None, ids == ("value",), ids == ("filter",))
            for ids, bounds in trace.changes
        ]
        dropped, inserted = compare_span(span, changes, current[:, 2] > 0)
        old, current = old[old[:, 2] > 0], current[current[:, 2] > 0]
        assert np.array_equal(np.delete(old, dropped, 0), np.delete(current, inserted, 0))
        assert not {*map(tuple, old[dropped])} & {*map(tuple, current[inserted])}


@pytest.mark.parametrize(
    ("selectivity", "row_count", "row_bytes"),
    [
        (0.9, 6000, 24),
        (0.3, 20_000, 24),
        (0.3, 200_000, 1),
        (0.01, 500_000, 24),
        (0.001, 500_000, 24),
    ],
)
def test_parity_restores_the_selection_after_scattered_deletes(selectivity, row_count, row_bytes):
    rng, restored_count = np.random.default_rng(0), 0
    for _ in range(40):
        is_selected, is_deleted = (rng.random(row_count) < each for each in (selectivity, 0.002))
        parity_bytes = choose_parity_bytes(row_count, row_bytes * is_selected.sum())
        change = RowChange(
            history.find_runs(np.flatnonzero(is_deleted)).tobytes(), True, False, False
        )

        span = describe_span(is_selected, parity_bytes)
        difference = compare_span(span, [change], is_selected[~is_deleted])

        if difference is not None:
            assert np.array_equal(difference.dropped, np.flatnonzero(is_deleted[is_selected]))
            restored_count += 1
    assert restored_count >= 38


@pytest.mark.parametrize("parity_bytes", [0, 24])
def test_selection_that_differs_in_other_rows_is_not_restored(parity_bytes):
    is_selected = np.arange(1000) % 2 == 0
    change = RowChange(np.array([10, 11], np.int32).tobytes(), True, False, False)
    current = np.delete(is_selected, 10)
    current[[500, 501]] = current[[501, 500]]

    assert compare_span(describe_span(is_selected, parity_bytes), [change], current) is None


def test_digest_keeps_its_stored_format():
    digest = digest_bitmap(np.arange(1, 100) * 0x0123456789ABCD, 48)

    assert digest.hex() == (
        "30f7bf2bd058f6c14e72404c009b8bdeef598b55531b8e859e4e0525b39cab71"
        "e9ba47c1910af213ec342e4306b667d0354ef65bd02654b2084f2231bf5b6899"
    )


def test_history_keeps_the_last_edits_within_its_size():
    extent, origins = build_extent("first", 100_000), []
    for row in range(300):
        origins.append(lineage.get_lineage(extent)[0][0])
        extent = build_extent("", 100_000, lineage.record_update(extent, np.array([row]), ["x"]))
        assert len(extent.history) <= history.MAX_HISTORY_BYTES
    spans = [Span(10, origin, 0, 10) for origin in (origins[0], origins[-100])]

    traces = trace_spans(build_manifest([extent]), spans, frozenset("x"))

    assert [trace is not None for trace in traces] == [False, True]


def build_patch(dropped, inserted, table):
    runs = (history.find_runs(np.array(rows, np.int64)) for rows in (dropped, inserted))
    blocks = [encode_column(column.combine_chunks()).tobytes() for column in table.columns]
    return encode_patch(PatchContent(*map(history.encode_runs, runs), blocks if len(table) else []))


def build_rows(keys):
    keys = np.asarray(keys, np.int64)
    return pa.table(
        {"key": keys, "text": pa.array(keys % 50, mask=keys % 7 == 0).cast(pa.string())}
    )


@settings(deadline=None)
@given(seed=st.integers(0, 1 << 32))
def test_patches_give_the_expected_rows(seed):
    rng, patches, expected = np.random.default_rng(seed), [], []
    for start in range(0, 1200, 300):
        dropped = np.flatnonzero(rng.random(300) < rng.choice([0, 0.02, 0.9]))
        keys = np.delete(np.arange(start, start + 300), dropped)
        positions = rng.choice([0, len(keys), *rng.integers(len(keys), size=5)], rng.integers(9))
        keys = np.insert(keys, positions, -1 - rng.integers(1 << 40, size=len(positions)))
        patch = build_patch(dropped, np.flatnonzero(keys < 0), build_rows(keys[keys < 0]))
        new_rows = len(expected), len(expected) + len(keys)
        patches.append(SpanPatch((start, start + 300), new_rows, patch))
        expected += keys.tolist()
    blocks = [encode_column(column.combine_chunks()) for column in build_rows(range(1200)).columns]
    rows = range(*sorted(rng.choice(len(expected) + 1, 2, replace=False).tolist()))

    ancestry = derive_ancestry(build_extent("base", 1200), patches)
    manifest = build_manifest([build_extent("patched", len(expected), ancestry)])
    traces = trace_spans(manifest, [Span(1, "base", i, i + 1) for i in range(1200)], frozenset())
    kept_rows = {key: row for row, key in enumerate(expected) if key >= 0}
    traced_rows = {key: trace.first_row for key, trace in enumerate(traces) if trace}
    assert traced_rows == (kept_rows if ancestry.lineage else {})
    for each in (rows, range(len(expected))):
        patched, inserted_count = apply_patches(blocks, patches, each)

        table = build_rows(expected[each.start : each.stop])
        assert (
            pa.table(list(map(decode_column, patched, table.schema.types)), table.schema) == table
        )
        assert inserted_count == sum(key < 0 for key in table["key"].to_pylist())


@pytest.mark.parametrize(
    ("patch", "message"),
    [
        (lambda: replace(build_patch([1], [1], build_rows([7])), checksum=1), "checksum"),
        (lambda: Patch(b"text", compute_checksum(b"text")), "malformed"),
        (lambda: encode_patch(PatchContent(b"odd", b"", [])), "incomplete"),
        (lambda: build_patch([10], [1], build_rows([7])), "outside"),
        (lambda: build_patch([1, 2], [1], build_rows([7])), "does not give"),
        (lambda: build_patch([1], [1], build_rows([7, 8])), "row"),
        (lambda: build_patch([1], [1], build_rows([7]).select([0])), "column_count=2"),
    ],
)
def test_invalid_patch_is_refused(patch, message):
    blocks = [encode_column(column.combine_chunks()) for column in build_rows(range(10)).columns]

    with pytest.raises(CorruptDataError, match=message):
        apply_patches(blocks, [SpanPatch((0, 10), (0, 10), patch())], range(10))
