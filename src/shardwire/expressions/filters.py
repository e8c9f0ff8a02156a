"""Row filters. A kernel evaluates what it can on packed fields, and Arrow evaluates the rest."""

from collections.abc import Sequence
from copy import copy

import numpy as np
import pyarrow as pa
from sqlglot import exp

from shardwire.concurrency.working_memory import reserve_working_memory
from shardwire.encoding import (
    ALL_ROWS,
    NO_ROWS,
    SIZE,
    Block,
    BlockTable,
    CorruptBlockError,
    Indices,
    Selections,
    gather_extent,
    list_blocks,
    list_set_bits,
)
from shardwire.encoding.bitmaps import build_bitmap, count_bitmap_words
from shardwire.encoding.filtering.program import (
    Program,
    assemble_program,
    run_program,
)
from shardwire.encoding.jit import Words
from shardwire.expressions.caching import cache_compilation
from shardwire.expressions.compiler import Compiler, split_terms
from shardwire.expressions.conditions import And, Condition, HasKey, InRows, InSample
from shardwire.expressions.copies import (
    count_column_copies,
    count_fitting_rows,
    measure_repeated_literals,
    split_rows,
)
from shardwire.expressions.expression import report_evaluation_errors
from shardwire.expressions.lowering import lower_test
from shardwire.expressions.masks import find_true_rows
from shardwire.expressions.parsing import parse_sql
from shardwire.expressions.rows import BlockRows
from shardwire.expressions.simplification import (
    Simplifier,
    intersect_tests,
    is_exact,
)
from shardwire.limits import MAX_FILTER_LENGTH


class Filter:
    """A compiled `where` condition. It is immutable, so threads can share it."""

    def __init__(self, condition: exp.Expr, schema: pa.Schema) -> None:
        compiler = Compiler(schema)
        nodes = split_terms(condition, exp.And)
        terms = [compiler.compile_node(node, pa.bool_()) for node in nodes]
        self.column_indices = sorted(compiler.column_indices)
        # If set, an extent's selection depends on its position in the version.
        self.uses_row_index = False
        self._schema = schema
        self._arrow_terms = [term for term in terms if not is_exact(term.condition)]
        arrow_nodes = [
            node for node, term in zip(nodes, terms, strict=True) if not is_exact(term.condition)
        ]
        self._copy_counts = count_column_copies(arrow_nodes, schema)
        self._literal_bytes = measure_repeated_literals(arrow_nodes)
        self.uses_arrow = bool(self._arrow_terms)
        conjunction = And(tuple(term.condition for term in terms))
        self._assemble(Simplifier(schema).select_outcome(conjunction, True, is_superset=True))

    def restrict_rows(self, tests: Sequence[HasKey | InRows | InSample]) -> "Filter":
        """Return a filter for the rows that also pass `tests`. It cannot be restricted again."""
        restricted = copy(self)
        key_columns = [test.columns for test in tests if isinstance(test, HasKey)]
        restricted.column_indices = sorted(set(self.column_indices).union(*key_columns))
        restricted.uses_row_index |= len(key_columns) < len(tests)
        restricted._assemble(intersect_tests([self.test, *tests]))
        # The program has its own copy of the keys.
        restricted.test = self.test
        return restricted

    def replace_program(self, program: Program) -> "Filter":
        replaced = copy(self)
        replaced.program = program
        return replaced

    def _assemble(self, test: Condition) -> None:
        # Two-valued, and true on at least the matching rows.
        self.test = test
        instructions = lower_test(self.test, self._schema)
        self.program = assemble_program(instructions, self.column_indices)
        self.byte_count = sum(words.nbytes for words in self.program)

    def select_batch(
        self,
        table: BlockTable,
        live_rows: Selections,
        first_rows: Words | Sequence[int] | None = None,
    ) -> tuple[Selections, Words]:
        """Return the matching rows of each extent, and their counts.

        `table` has the columns `column_indices`. `live_rows` selects the rows that are not deleted,
        and only those have a row index. `first_rows` has the index in the version of each extent's
        first live row, and is required if `uses_row_index`.

        Raises:
            CorruptBlockError: A block on which the result depends does not have its checksum.
        """
        row_counts = live_rows.row_counts
        if first_rows is None:
            first_rows = () if self.uses_row_index else row_counts
        shape = (len(row_counts), len(self.column_indices))
        if table.entries.shape[:2] != shape or len(first_rows) != len(row_counts):
            raise ValueError(f"{table.entries.shape=} and {len(first_rows)=} do not fit {shape=}")
        selections, counts = run_program(
            self.program, table, live_rows, np.array(first_rows, np.int64)
        )
        if self.uses_arrow:
            with report_evaluation_errors("the filter"):
                selections = self._apply_arrow_terms(table, selections, counts)
        return selections, counts

    def _apply_arrow_terms(
        self, table: BlockTable, candidates: Selections, counts: Words
    ) -> Selections:
        """Narrow `candidates` and update `counts`. A term decodes only the rows that are left."""
        bitmaps, offsets, size = [np.empty(0, np.int64)], candidates.offsets.copy(), 0
        for extent in np.flatnonzero(counts).tolist():
            blocks = _copy_candidates(table, candidates, extent)
            blocks_by_index = dict(zip(self.column_indices, blocks, strict=True))
            row_count = int(counts[extent])
            max_row_count = count_fitting_rows(
                self._schema, blocks_by_index, row_count, self._copy_counts, self._literal_bytes
            )
            indices: Indices | None = None
            for term in self._arrow_terms:
                rows = BlockRows(self._schema, blocks_by_index.__getitem__, row_count, indices)
                matches = np.concatenate(
                    [
                        start + find_true_rows(term.evaluate(subset))
                        for start, subset in split_rows(rows, max_row_count)
                    ]
                )
                if len(matches) < rows.row_count:
                    indices = matches if indices is None else indices[matches]
                if not len(matches):
                    break
            if (candidate_rows := list_selected_rows(candidates, extent)) is not None:
                indices = candidate_rows if indices is None else candidate_rows[indices]
            if indices is None:
                continue
            counts[extent], offsets[extent] = len(indices), size if len(indices) else NO_ROWS
            if len(indices):
                bitmaps.append(build_bitmap(indices, int(candidates.row_counts[extent])))
                size += len(bitmaps[-1])
        return Selections(np.concatenate(bitmaps), offsets, candidates.row_counts)


def _copy_candidates(table: BlockTable, candidates: Selections, extent: int) -> list[Block]:
    """Return a verified copy of the rows, which later corruption of the store cannot reach."""
    one = slice(extent, extent + 1)
    selections = Selections(candidates.words, candidates.offsets[one], candidates.row_counts[one])
    reserve_working_memory(int(table.entries[extent, :, SIZE].sum()))
    try:
        rows = gather_extent(BlockTable(table.memory, table.entries[one]), selections)
    except CorruptBlockError as error:
        error.extent_index = extent
        raise
    return list_blocks(rows, 0)


def list_selected_rows(selections: Selections, extent: int) -> Indices | None:
    """Return the sorted indices of an extent's selected rows, or None for all rows."""
    offset, row_count = int(selections.offsets[extent]), int(selections.row_counts[extent])
    if offset < 0:
        return None if offset == ALL_ROWS else np.empty(0, np.int32)
    words = selections.words[offset : offset + count_bitmap_words(row_count)]
    return list_set_bits(words.view(np.uint8), row_count)


# A filter refers to its schema, so a cached identity cannot be reused.
@cache_compilation(get_schema_key=id)
def compile_filter(where: str, schema: pa.Schema) -> Filter:
    """Parse and type-check `where`. Raises InvalidRequestError with the cause."""
    return Filter(parse_sql(where, "filter", MAX_FILTER_LENGTH), schema)
