"""Compares batch evaluation with a row-by-row oracle in plain Python."""

import math
import operator
import re
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest

from shardwire import encoding
from shardwire.errors import CorruptDataError, VersionMismatchError
from shardwire.expressions import compile_filter
from tests.encoding.columns import ALL_TYPES, generate_column, generate_indices
from tests.encoding.test_malformed_input import mutate_bytes

OPERATORS = {
    "=": operator.eq,
    "<>": operator.ne,
    "<": operator.lt,
    "<=": operator.le,
    ">": operator.gt,
    ">=": operator.ge,
}
# No literal can name the years of the generated dates, and ordered dictionaries refuse `<`.
TYPES = [
    each for each in ALL_TYPES if not (pa.types.is_date(each) or getattr(each, "ordered", False))
]


def generate_valid_column(rng, data_type, row_count):
    """Keep small decimals within their precision."""
    array = generate_column(rng, data_type, row_count)
    if pa.types.is_decimal(data_type) and data_type.byte_width <= 8:
        integers = array.view(pa.type_for_alias(f"int{data_type.bit_width}"))
        return pc.divide(integers, pa.scalar(10, integers.type)).view(data_type)
    return array


def list_values(array):
    return (array.view(pa.int64()) if pa.types.is_timestamp(array.type) else array).to_pylist()


def format_literal(value, data_type):
    if pa.types.is_timestamp(data_type):
        time = np.datetime64(value // 10**9, "s")
        return f"'{time}.{value % 10**9:09}Z'"
    if isinstance(value, bytes):
        return "'" + "".join(f"\\x{byte:02x}" for byte in value) + "'"
    if isinstance(value, float):
        return f"CAST('{value!r}' AS DOUBLE)"
    if isinstance(value, Decimal):
        return f"{value:f}"
    return f"'{value}'" if isinstance(value, str) else str(value)


def combine_outcomes(dominant, outcomes):
    return dominant if dominant in outcomes else None if None in outcomes else not dominant


class ConditionGenerator:
    """Each generate method returns SQL text and its value on every row."""

    def __init__(self, rng, batches):
        self.rng, self.schema = rng, batches[0].schema
        self.columns = [
            [value for batch in batches for value in list_values(batch[index])]
            for index in range(len(self.schema))
        ]

    def choose(self, options):
        return options[self.rng.integers(len(options))]

    def choose_constant(self, column):
        """Return a value of the column, or one next to it."""
        value, data_type = self.choose(self.columns[column]), self.schema.types[column]
        if isinstance(value, str | bytes):
            return value[: self.choose([100, 100, 0, 1, 10, min(len(value), 400) - 1])]
        if value is None or pa.types.is_timestamp(data_type) or self.rng.random() < 0.7:
            return value
        if isinstance(value, float):
            return self.choose([0.0, -0.0, math.inf, math.nextafter(value, 0), -value])
        return value if isinstance(value, bool) else value + self.choose([-1, 1])

    def format_constant(self, column, value):
        return "NULL" if value is None else format_literal(value, self.schema.types[column])

    def compare_column(self, column, symbol, constant):
        return f"c{column} {symbol} {self.format_constant(column, constant)}", [
            None if value is None or constant is None else OPERATORS[symbol](value, constant)
            for value in self.columns[column]
        ]

    def connect_terms(self, keyword, terms):
        texts, outcomes = zip(*terms, strict=True)
        return "(" + f" {keyword} ".join(texts) + ")", [
            combine_outcomes(keyword == "OR", row) for row in zip(*outcomes, strict=True)
        ]

    def generate_in_list(self, column):
        constants = [self.choose_constant(column) for _ in range(self.choose([1, 3, 30]))]
        if self.rng.random() < 0.8:
            constants = [value for value in constants if value is not None] or constants
        terms = [self.compare_column(column, "=", constant) for constant in constants]
        text = ", ".join(self.format_constant(column, constant) for constant in constants)
        return f"c{column} IN ({text})", self.connect_terms("OR", terms)[1]

    def generate_key_list(self):
        columns = self.rng.permutation(len(self.columns))[: self.choose([2, 3])]
        terms = []
        for row in self.rng.integers(len(self.columns[0]), size=16):
            values = [self.columns[column][row] for column in columns]
            values = [value[:400] if isinstance(value, str | bytes) else value for value in values]
            equalities = map(self.compare_column, columns, "=" * len(columns), values)
            terms.append(self.connect_terms("AND", equalities))
        return self.connect_terms("OR", terms)

    def generate_like(self, column):
        characters = list((self.choose_constant(column) or "")[: self.choose([3, 12, 70])])
        for _ in range(self.rng.integers(4)):
            start = self.rng.integers(len(characters) + 1)
            characters[start : start + self.choose([0, 1, 1, 5])] = self.choose("%_")
        pattern = self.choose(["", "%"]) + "".join(characters) + self.choose(["", "%"])
        keyword, flags = self.choose([("LIKE", 0), ("LIKE", 0), ("ILIKE", re.IGNORECASE)])
        pattern = pattern.upper() if flags else pattern
        # Atomic groups keep the oracle linear on long strings.
        first, *others = pattern.replace("_", ".").split("%")
        tail = (
            "".join(f"(?>.*?{text})" for text in others[:-1]) + f".*{others[-1]}" if others else ""
        )
        regex = re.compile(first + tail, flags | re.DOTALL)
        return f"c{column} {keyword} '{pattern}'", [
            None if value is None else bool(regex.fullmatch(value))
            for value in self.columns[column]
        ]

    def generate_test(self):
        column = self.choose([0, 0, 1, 2])
        values = self.columns[column]
        match self.rng.integers(9):
            case 0:
                return f"c{column} IS NULL", [value is None for value in values]
            case 1 | 2:
                return self.generate_in_list(column)
            case 3:
                return self.generate_key_list()
            case 4 | 5 if any(isinstance(value, str) for value in values):
                return self.generate_like(column)
        symbol = self.choose(list(OPERATORS))
        return self.compare_column(column, symbol, self.choose_constant(column))

    def generate_condition(self, depth):
        if depth == 0:
            return self.generate_test()
        text, outcomes = term = self.generate_condition(depth - 1)
        match self.rng.integers(7):
            case 0 | 1:
                return f"(NOT {text})", [None if each is None else not each for each in outcomes]
            case 2:
                return f"(({text}) IS NOT FALSE)", [each is not False for each in outcomes]
            case 3:
                # Only Arrow evaluates COALESCE.
                return f"coalesce({text}, TRUE)", [each is not False for each in outcomes]
        other = self.generate_condition(self.rng.integers(depth))
        return self.connect_terms(self.choose(["AND", "OR"]), [term, other])


def select_batch(row_filter, extents):
    """Return the positions of the matching rows among the rows of all extents."""
    row_counts = [encoding.get_row_count(blocks[0]) for blocks in extents]
    table = encoding.build_table(
        [[blocks[index] for index in row_filter.column_indices] for blocks in extents]
    )
    selections, counts = row_filter.select_batch(
        table, encoding.select_all_rows(row_counts), np.cumsum([0, *row_counts[:-1]])
    )
    bits, masks = np.unpackbits(selections.words.view(np.uint8), bitorder="little"), []
    for offset, row_count in zip(selections.offsets, row_counts, strict=True):
        if offset < 0:
            masks.append(np.full(row_count, offset == encoding.ALL_ROWS))
        else:
            masks.append(bits[64 * offset :][:row_count])
    assert counts.tolist() == [mask.sum() for mask in masks]
    assert counts.tolist() == encoding.count_selected_rows(selections).tolist()
    return np.flatnonzero(np.concatenate(masks)).tolist()


@pytest.mark.parametrize("data_type", TYPES, ids=str)
def test_random_conditions_match_the_oracle(data_type):
    for seed in range(6):
        rng = np.random.default_rng([seed, TYPES.index(data_type)])
        types = [data_type, *(TYPES[index] for index in rng.integers(len(TYPES), size=2))]
        schema = pa.schema({f"c{index}": each for index, each in enumerate(types)})
        extents = []
        for row_count in (rng.choice([1, 64, 65]), rng.choice([200, 2048, 2100, 4300])):
            batch = pa.record_batch(
                [generate_valid_column(rng, each, row_count) for each in types], schema
            )
            blocks, indices = encoding.encode_batch(batch), generate_indices(rng, row_count)
            # A gathered block can have unused dictionary entries and loose bounds.
            is_gathered = seed % 3 == 0 and indices is not None and len(indices)
            extents.append(encoding.gather_blocks([(blocks, indices)]) if is_gathered else blocks)
        generator = ConditionGenerator(
            rng, [encoding.decode_batch(each, schema) for each in extents]
        )
        for depth in (0, 0, 1, 1, 2, 3):
            where, outcomes = generator.generate_condition(depth)
            expected = [row for row, outcome in enumerate(outcomes) if outcome]
            actual = select_batch(compile_filter(where, schema), extents)
            assert actual == expected, f"{seed=}, {types=}, where={where[:1000]!r}"


@pytest.mark.parametrize(
    ("where", "expected"),
    [
        ("x ILIKE 'k%'", [0, 1]),
        ("x NOT ILIKE 'k%'", [2, 3]),
        ("x ILIKE '%É'", [3]),
        ("x LIKE '_'", [3]),
        ("x LIKE '_京_'", [2]),
        ("contains(x, '京') OR ends_with(x, 'M') OR starts_with(x, 'é')", [0, 2, 3]),
    ],
)
def test_patterns_on_text_that_is_not_ascii(where, expected):
    batch = pa.record_batch({"x": ["KM", "\N{KELVIN SIGN}m", "東京k", "é", None]})
    assert (
        select_batch(compile_filter(where, batch.schema), [encoding.encode_batch(batch)])
        == expected
    )


@pytest.mark.parametrize(
    "where",
    [
        "y = 7",
        "y >= 0",
        "y < 0",
        "x > 5 AND y < 0",
        "y IS NULL",
        "y % 2 = 0",
        f"y IN {tuple(range(5000, 5100))}",
        " OR ".join(f"(x = {value} AND y = {value})" for value in range(20)),
    ],
)
def test_corrupt_block_is_named(where):
    batch = pa.record_batch({"x": np.arange(1000), "y": np.arange(1000) ** 2 % 1000})
    row_filter, blocks = compile_filter(where, batch.schema), encoding.encode_batch(batch)
    table = encoding.build_table([[blocks[index] for index in row_filter.column_indices]] * 3)
    start, size, _ = table.entries[1, -1]
    for position in range(start, start + size, 7):
        table.memory[position] ^= 16
        with pytest.raises(encoding.CorruptBlockError) as error:
            row_filter.select_batch(table, encoding.select_all_rows([1000] * 3))
        table.memory[position] ^= 16
        assert error.value.extent_index == 1
        assert row_filter.column_indices[error.value.column_index] == 1


@pytest.mark.parametrize("data_type", TYPES, ids=str)
def test_any_valid_block_can_be_filtered(data_type):
    rng = np.random.default_rng(TYPES.index(data_type))
    batch = pa.record_batch({f"c{i}": generate_valid_column(rng, data_type, 100) for i in range(3)})
    generator, blocks = ConditionGenerator(rng, [batch]), encoding.encode_batch(batch)
    texts = [generator.generate_test()[0] for _ in range(10)]
    filters = [compile_filter(text, batch.schema) for text in texts]
    for _ in range(100):
        block = mutate_bytes(rng, blocks[0])
        try:
            encoding.validate_blocks([block], len(batch), pa.schema({"x": data_type}))
        except (CorruptDataError, VersionMismatchError):
            continue
        for row_filter in filters:
            assert set(select_batch(row_filter, [[block, *blocks[1:]]])) <= set(range(len(batch)))
