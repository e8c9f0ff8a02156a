"""A manifest in memory: a sequence of extents that is also a table of NumPy columns."""

from bisect import bisect_right
from collections.abc import Iterable, Iterator, Mapping, Sequence
from functools import cached_property
from itertools import accumulate
from typing import overload

import numpy as np
from numpy.typing import NDArray

from shardwire.manifest import pages
from shardwire.manifest.bounds import BOUND_DTYPE, BoundRecords, merge_bounds
from shardwire.manifest.history import compute_run_key, get_run_keys
from shardwire.manifest.key_bounds import Prefixes, select_string_bounds
from shardwire.manifest.pages import MAX_PAGE_EXTENT_COUNT, NO_HOLDER, Page, build_pages
from shardwire.model.metadata import Extent, Lineage, Shard


class Manifest(Sequence[Extent]):
    """Immutable. Every array has one row for each extent, in row order."""

    def __init__(self, page_list: Sequence[Page] = (), base_id: str | None = None) -> None:
        """`base_id` names the stored manifest that has most of the pages."""
        self.pages = page_list
        self.base_id = base_id
        self._page_offsets = list(accumulate(map(len, page_list), initial=0))

    def __len__(self) -> int:
        return self._page_offsets[-1]

    def __iter__(self) -> Iterator[Extent]:
        for page in self.pages:
            yield from page.list_extents()

    @overload
    def __getitem__(self, index: int) -> Extent: ...
    @overload
    def __getitem__(self, index: slice) -> list[Extent]: ...
    def __getitem__(self, index: int | slice) -> Extent | list[Extent]:
        if isinstance(index, slice):
            return [self[each] for each in range(len(self))[index]]
        index = range(len(self))[index]
        page_index = self._find_page(index)
        position = index - self._page_offsets[page_index]
        return self.pages[page_index].list_extents(slice(position, position + 1))[0]

    @cached_property
    def ids(self) -> NDArray[np.object_]:
        return np.concatenate([np.empty(0, object), *(page.ids for page in self.pages)])

    @cached_property
    def row_counts(self) -> NDArray[np.int64]:
        return self._concatenate_sizes(pages.ROW_COUNT)

    @cached_property
    def row_offsets(self) -> NDArray[np.int64]:
        """The index in the shard of each extent's first row, followed by the shard's row count."""
        return np.concatenate([np.zeros(1, np.int64), self.row_counts.cumsum()])

    @cached_property
    def logical_bytes(self) -> NDArray[np.int64]:
        return self._concatenate_sizes(pages.LOGICAL_BYTES)

    @cached_property
    def stored_bytes(self) -> NDArray[np.int64]:
        return self._concatenate_sizes(pages.STORED_BYTES)

    @cached_property
    def deleted_counts(self) -> NDArray[np.int64]:
        return self._concatenate_sizes(pages.DELETED_COUNT)

    @cached_property
    def is_clean(self) -> NDArray[np.bool_]:
        """Whether each extent has bounds, has no deletion vector and is not misplaced."""
        return np.concatenate([np.empty(0, np.bool_), *(page.is_clean for page in self.pages)])

    @cached_property
    def holders(self) -> NDArray[np.int32]:
        """A matrix whose rows are padded with NO_HOLDER."""
        width = max((page.holders.shape[1] for page in self.pages), default=1)
        holders = np.full((len(self), width), NO_HOLDER, np.int32)
        for page, start in zip(self.pages, self._page_offsets, strict=False):
            holders[start : start + len(page), : page.holders.shape[1]] = page.holders
        return holders

    @cached_property
    def lineages(self) -> list[Lineage]:
        return [lineage for page in self.pages for lineage in page.lineages]

    @cached_property
    def _sorted_runs(self) -> list[tuple[str, int, int, int, int]]:
        """Each lineage run, followed by its extent's index and its first live row there."""
        runs = []
        columns = zip(self.ids.tolist(), self.row_counts.tolist(), self.lineages, strict=True)
        for index, (extent_id, row_count, lineage) in enumerate(columns):
            row = 0
            for origin, start, stop in lineage or ((extent_id, 0, row_count),):
                runs.append((origin, start, stop, index, row))
                row += stop - start
        return sorted(runs)

    def find_rows(self, origin: str, start: int, stop: int) -> tuple[int, int] | None:
        """Return the extent's index and first live row, if one run has those rows of `origin`."""
        return find_run(self._sorted_runs, origin, start, stop)

    @cached_property
    def parent_keys(self) -> tuple[NDArray[np.uint64], NDArray[np.int64]]:
        """The sorted history.get_run_keys of all extents, and the extent's index for each."""
        keys, indices = [np.empty(0, np.uint64)], [0]
        for page, offset in zip(self.pages, self._page_offsets, strict=False):
            keys += map(get_run_keys, page.histories)
            indices += range(offset, offset + len(page.histories))
        order = np.argsort(joined := np.concatenate(keys))
        return joined[order], np.repeat(indices, list(map(len, keys)))[order]

    def find_histories(self, rows: Sequence[tuple[str, int]]) -> list[memoryview]:
        """Return the histories that may have an edit of any of these (origin, index) rows."""
        (keys, indices), histories = self.parent_keys, {}
        row_keys = np.array([compute_run_key(*row) for row in rows], np.uint64)
        for stop in set(keys.searchsorted(row_keys, "right").tolist()) - {0}:
            for index in indices[keys.searchsorted(keys[stop - 1]) : stop].tolist():
                page = self._find_page(index)
                histories[index] = self.pages[page].histories[index - self._page_offsets[page]]
        return list(histories.values())

    def get_holders(self, index: int) -> tuple[int, ...]:
        return tuple(node for node in self.holders[index].tolist() if node != NO_HOLDER)

    def get_bounds(self, column: int) -> BoundRecords:
        # NumPy concatenates structured arrays field by field, which is far slower.
        data = b"".join([page.get_bounds(column).tobytes() for page in self.pages])
        return np.frombuffer(data, BOUND_DTYPE)

    def get_string_bounds(self, column: int) -> tuple[Prefixes, Prefixes]:
        parts = [select_string_bounds(page.bounds, column) for page in self.pages]
        lows, highs = map(np.concatenate, zip(*parts, strict=True))
        return lows, highs

    def replace_extents(self, replacements: Mapping[int, Sequence[Extent]]) -> "Manifest":
        """Return a manifest in which any number of extents replace each given index."""
        changed_pages = set(map(self._find_page, replacements))
        parts: list[Page | list[Extent]] = list(self.pages)
        for page_index in changed_pages:
            extents = self.pages[page_index].list_extents()
            parts[page_index] = [
                replacement
                for index, extent in enumerate(extents, self._page_offsets[page_index])
                for replacement in replacements.get(index, (extent,))
            ]
        return Manifest(_join_parts(parts), self.base_id)

    def describe_shard(self, node: int, manifest_id: str, holders: tuple[int, ...]) -> Shard:
        """Return the catalog record of owner `node`. `holders` have the stored manifest."""
        holder_sets = self.list_holder_sets()
        return Shard(
            node,
            int(self.row_counts.sum()),
            int(self.logical_bytes.sum()),
            int(self.stored_bytes.sum()),
            manifest_id,
            holders,
            tuple(sorted(set[int]().union(*holder_sets))),
            min(map(len, holder_sets)),
            merge_bounds(page.shard_bounds for page in self.pages),
            len(self),
            bool(self.is_clean.all()),
            lacks_owner=any(node not in each for each in holder_sets),
        )

    def list_holder_sets(self) -> set[tuple[int, ...]]:
        return set[tuple[int, ...]]().union(*(page.holder_sets for page in self.pages))

    def _find_page(self, index: int) -> int:
        return bisect_right(self._page_offsets, index) - 1

    def _concatenate_sizes(self, column: int) -> NDArray[np.int64]:
        return np.concatenate([np.empty(0, np.int64), *(p.sizes[:, column] for p in self.pages)])


def find_run(
    runs: Sequence[tuple[str, int, int, int, int]], origin: str, start: int, stop: int
) -> tuple[int, int] | None:
    """Each of the sorted `runs` is a lineage run, an index and a first row. Return the last two."""
    if position := bisect_right(runs, (origin, start + 1)):
        run_origin, run_start, run_stop, index, row = runs[position - 1]
        if run_origin == origin and start < stop <= run_stop:
            return index, row + start - run_start
    return None


def build_manifest(*parts: Sequence[Extent]) -> Manifest:
    """Concatenate `parts`. The result shares the pages of those that are manifests."""
    manifests = [part for part in parts if isinstance(part, Manifest)]
    if len(manifests) == len(parts) == 1:
        return manifests[0]
    joined: list[Page | list[Extent]] = []
    for part in parts:
        joined += part.pages if isinstance(part, Manifest) else [list(part)]
    return Manifest(_join_parts(joined), max(manifests, key=len, default=Manifest()).base_id)


def _join_parts(parts: Iterable[Page | list[Extent]]) -> list[Page]:
    """Merge neighbors that fit in one page, so that pages are at least half full on average."""
    joined: list[Page | list[Extent]] = []
    for part in filter(len, parts):
        if joined and len(joined[-1]) + len(part) <= MAX_PAGE_EXTENT_COUNT:
            joined[-1] = _list_extents(joined[-1]) + _list_extents(part)
        else:
            joined.append(part)
    return [
        page
        for part in joined
        for page in ([part] if isinstance(part, Page) else build_pages(part))
    ]


def _list_extents(part: Page | list[Extent]) -> list[Extent]:
    return part.list_extents() if isinstance(part, Page) else part
