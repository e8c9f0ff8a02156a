"""One analyst's pipeline: changes of a source array, and the slices, tags and backups made of it.

Only this thread changes its arrays, so each result has exactly one expected value. Every change
has `if_version`, so repeating it after an unknown outcome decides that outcome.
"""

import itertools
import json
import random
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

import shardwire
from chaos import pipeline_model as model
from chaos.history import FINAL_STATES, Request, TransferStatus
from chaos.pipeline_model import KEY, Slice
from chaos.workload import LatestTransfer
from shardwire import ArrayExistsError, ArrayNotFoundError, VersionChangedError

# Far above the longest fault, so a call that fails for this long will never succeed.
_RETRY_TIMEOUT_SECONDS = 180.0
_RETRY_DELAY_SECONDS = 0.2
_MAX_SLICE_COUNT = 4
_MAX_TAG_COUNT = 2
_MAX_EXTRA_COLUMN_COUNT = 3


class Pipeline:
    def __init__(
        self, name: str, seed: int, platform: shardwire.LocalPlatform, directory: Path
    ) -> None:
        self.name = name
        self.counts = Counter[str]()
        self._directory = directory
        self._random = random.Random(f"{seed}/{name}")
        self._generator = np.random.default_rng(self._random.getrandbits(32))
        self._source = platform.connect("source", timeout=20)
        self._destination = platform.connect("destination", timeout=20)
        self._sequence = itertools.count()
        self._next_key = 0
        self._tags: dict[str, pa.Table] = {}
        # By name: the request, the tag that it names, and the expected rows.
        self._slices: dict[str, tuple[Slice, str | None, pa.Table]] = {}

    def run_steps(self, row_count: int, is_stopped: Callable[[], bool]) -> None:
        """Raise AssertionError at the first violation."""
        self._row_count = row_count
        self._table = self._generate_rows(row_count)
        self._call(self._source.write, self.name, self._table, applied=ArrayExistsError)
        weights = {
            self._change_source: 6,
            self._refresh_slice: 6,
            self._pull_slice: 3,
            self._create_tag: 1,
            self._rename_slice: 1,
            self._restore_slice: 1,
            self._derive_array: 1,
            self._check_source: 1,
        }
        while not is_stopped():
            [step] = self._random.choices(list(weights), list(weights.values()))
            (step if self._slices else self._pull_slice)()

    def check_arrays(self) -> None:
        self._check_source()
        for name in self._slices:
            self._check_slice(name)

    def drop_arrays(self) -> None:
        for name in list(self._slices):
            self._drop_slice(name)
        for tag in self._tags:
            self._call(self._source.delete_tag, self.name, tag, applied=ArrayNotFoundError)
        self._call(self._source.drop, self.name, applied=ArrayNotFoundError)

    def _call(self, function: Callable, *arguments, applied: type | tuple = (), **options):
        """Record and repeat a call. Only an unknown outcome explains the error `applied`."""
        deadline, is_unknown = time.monotonic() + _RETRY_TIMEOUT_SECONDS, False
        while True:
            start_time, outcome = time.monotonic(), "ok"
            try:
                return function(*arguments, **options)
            except Exception as error:
                outcome = f"{type(error).__name__}: {error}"
                if is_unknown and isinstance(error, applied):
                    return None
                is_unknown |= isinstance(error, shardwire.OutcomeUnknownError)
                is_transient = isinstance(
                    error, shardwire.DataUnavailableError | shardwire.OutcomeUnknownError
                )
                if not is_transient or time.monotonic() > deadline:
                    raise
            finally:
                self.counts[function.__name__ if outcome == "ok" else outcome.split(":")[0]] += 1
                texts = [repr(each)[:200] for each in (*arguments, *options.items())]
                record = [start_time, time.monotonic(), function.__name__, texts, outcome]
                with (self._directory / f"{self.name}.calls").open("a") as file:
                    print(json.dumps(record), file=file)
            time.sleep(_RETRY_DELAY_SECONDS)

    def _generate_name(self) -> str:
        return f"{self.name}_{next(self._sequence)}"

    def _generate_rows(self, row_count: int) -> pa.Table:
        self._next_key += row_count
        return model.generate_rows(self._generator, self._next_key - np.arange(row_count) - 1)

    def _add_extra_values(self, rows: pa.Table) -> pa.Table:
        for name in self._list_extra_columns():
            values = self._generator.integers(100, size=len(rows))
            rows = rows.append_column(name, pa.array(values, self._table[name].type))
        return rows

    def _list_extra_columns(self) -> list[str]:
        return [name for name in self._table.column_names if name.startswith("extra")]

    def _choose_columns(self, rows: pa.Table) -> pa.Table:
        names = rows.column_names[1:]
        return rows.select([KEY, *self._random.sample(names, self._random.randint(1, len(names)))])

    def _change_source(self) -> None:
        change = self._random.choice([self._change_rows] * 3 + [self._change_columns])
        function, arguments, options, table, expected_result = change()
        version = self._call(self._source.describe, self.name).version
        options |= {"if_version": version, "applied": VersionChangedError}
        result = self._call(function, self.name, *arguments, **options)
        if hasattr(result, "updated_row_count"):
            result = result.updated_row_count, result.inserted_row_count
        if None not in (result, expected_result):
            assert result == expected_result, f"{function.__name__}: {result=}, {expected_result=}"
        self._table = table

    def _change_rows(self) -> tuple:
        """Return the call, its arguments and options, the next rows and the expected result."""
        table, client, choose = self._table, self._source, self._random.choice
        count = min(choose([1, 30, 500, self._row_count // 10]), len(table))
        keys = self._generator.choice(table[KEY].to_numpy(), count, replace=False)
        kind = choose(["append", "upsert", "upsert", "update", "delete"])
        if kind == "append" and len(table) < 2 * self._row_count:
            rows = self._choose_columns(self._add_extra_values(self._generate_rows(count)))
            return client.write, [rows], {"mode": "append"}, model.append_rows(table, rows), None
        if kind == "upsert":
            new_rows = self._generate_rows(choose([0, 5]))
            rows = pa.concat_tables([new_rows, model.generate_rows(self._generator, keys)])
            rows = self._choose_columns(self._add_extra_values(rows))
            counts = count, len(new_rows)
            return client.upsert, [rows], {"on": KEY}, model.upsert_rows(table, rows), counts
        if kind == "update":
            modulus, level = choose([7, 1009]), self._random.randrange(100)
            is_match = table[KEY].to_numpy() % modulus == 3
            levels = pc.if_else(is_match, pa.scalar(level, pa.int16()), table["level"])
            table = table.set_column(table.column_names.index("level"), "level", levels)
            options = {"where": f"{KEY} % {modulus} = 3"}
            return client.update, [{"level": str(level)}], options, table, is_match.sum()
        table = table.filter(pc.invert(pc.is_in(table[KEY], pa.array(keys))))
        return client.delete, [], {"keys": {KEY: keys}}, table, count

    def _change_columns(self) -> tuple:
        """The few names return after a drop or a rename, with other values."""
        table, client, names = self._table, self._source, self._list_extra_columns()
        free_name = min({f"extra{i}" for i in range(_MAX_EXTRA_COLUMN_COUNT + 1)} - set(names))
        kind = self._random.choice(["add", "drop", "rename", "widen"]) if names else "add"
        if kind == "add" and len(names) < _MAX_EXTRA_COLUMN_COUNT:
            table = table.append_column(free_name, pa.nulls(len(table), pa.int16()))
            return client.add_columns, [[table.schema.field(free_name)]], {}, table, None
        name = self._random.choice(names)
        if kind == "rename":
            table = table.rename_columns({name: free_name})
            return client.alter_column, [name], {"new_name": free_name}, table, None
        if kind == "widen" and table[name].type == pa.int16():
            table = table.set_column(table.column_names.index(name), name, table[name].cast("i8"))
            return client.alter_column, [name], {"type": pa.int64()}, table, None
        return client.drop_columns, [[name]], {}, table.drop_columns(name), None

    def _create_tag(self) -> None:
        if len(self._tags) == _MAX_TAG_COUNT:
            tag = self._random.choice(list(self._tags))
            self._check_rows(self._source, self.name, self._tags.pop(tag), version=tag)
            self._call(self._source.delete_tag, self.name, tag, applied=ArrayNotFoundError)
        self._tags[tag := self._generate_name()] = self._table
        self._call(self._source.create_tag, self.name, tag, applied=ArrayExistsError)

    def _choose_order(self) -> Slice:
        choose, sample = self._random.choice, self._random.sample
        partition_key_count, sort_key_count = choose([(1, 0), (2, 1), (1, 2), (0, 1), (0, 2)])
        sort_names = sample(model.SORT_COLUMNS, sort_key_count)
        return Slice(
            partition_by=tuple(sample(model.PARTITION_COLUMNS, partition_key_count)),
            partition_count=choose([1, 5, 16]),
            sort_by=tuple((name, choose(["ascending", "descending"])) for name in sort_names),
        )

    def _pull_slice(self) -> None:
        if len(self._slices) == _MAX_SLICE_COUNT:
            self._drop_slice(self._random.choice(list(self._slices)))
        choose = self._random.choice
        request = replace(
            choose([Slice(), self._choose_order()]),
            where=choose(list(model.FILTERS)),
            columns=choose([None, None, ("point", *model.SORT_COLUMNS, KEY, "labels")]),
            keys=choose([None, None, None, range(1, 2 * self._row_count, 3)]),
        )
        for other_name, (other, _, _) in self._slices.items():
            if len(other.partition_by) == len(request.partition_by) > 0:
                count = other.partition_count
                request = replace(request, colocate_with=other_name, partition_count=count)
        self.counts["colocated pulls"] += bool(request.colocate_with)
        name, tag = self._generate_name(), choose([None, None, None, *self._tags])
        options = request.build_arguments() | {"name": name, "version": tag, "transfer_id": name}
        transfer = self._call(self._destination.pull, "source", self.name, **options)
        self._complete_transfer(transfer, name, request, tag)

    def _refresh_slice(self) -> None:
        name = self._random.choice(list(self._slices))
        request, tag, _ = self._slices[name]
        if tag not in (None, *self._tags):
            # A refresh repeats the pull, whose tag is gone.
            with suppress(ArrayNotFoundError):
                self._call(self._destination.refresh, name, transfer_id=self._generate_name())
                raise AssertionError(f"the refresh of {name} was accepted: {tag=}, {request=}")
            return self._drop_slice(name)
        where = self._random.choice([*[None] * 12, *model.FILTERS])
        options = {"where": where, "transfer_id": self._generate_name()}
        transfer = self._call(self._destination.refresh, name, **options)
        self._complete_transfer(transfer, name, replace(request, where=where or request.where), tag)

    def _complete_transfer(
        self, transfer: shardwire.Transfer, name: str, request: Slice, tag: str | None
    ) -> None:
        """Change the source after the acceptance, and read the name until the commit."""
        expected = request.select_rows(self._tags[tag] if tag else self._table)
        self._save_status(transfer, name)
        self._change_source()
        while (status := self._call(transfer.get_status)).state not in FINAL_STATES:
            self._save_status(transfer, name)
            try:
                rows = self._call(_read_rows, self._destination, name)
            except ArrayNotFoundError:
                assert name not in self._slices, f"{name} is absent during its refresh"
            else:
                states = [expected, *self._slices.get(name, ())[2:]]
                differences = [model.find_difference(rows, each) for each in states]
                assert not all(differences), f"{name} is neither old nor new: {differences}"
            with suppress(shardwire.ShardwireError):
                transfer.wait(1.0)
        self._save_status(transfer, name)
        assert status.state == "committed", f"{name} is {status.state}: {status.error}"
        assert status.row_count == len(expected), f"{name}: {status.row_count=}, {len(expected)=}"
        self.counts["reusing refreshes"] += bool(status.reused_row_count)
        self.counts["reordering transfers"] += bool(request.partition_by or request.sort_by)
        self.counts["transfers of tags"] += bool(tag)
        self._slices[name] = request, tag, expected
        self._check_slice(name)

    def _save_status(self, transfer: shardwire.Transfer, name: str) -> None:
        """The injector chooses coordinators and receivers from these files."""
        status = msgspec.convert(transfer.last_status, TransferStatus, from_attributes=True)
        request = Request("pull", "destination", name, refresh_id=transfer.id)
        path = self._directory / f"{self.name}.partial"
        path.write_bytes(msgspec.json.encode(LatestTransfer(request, status)))
        path.replace(path.with_suffix(".transfer"))

    def _rename_slice(self) -> None:
        name, new_name = self._random.choice(list(self._slices)), self._generate_name()
        applied = ArrayNotFoundError, ArrayExistsError
        self._call(self._destination.rename, name, new_name, applied=applied)
        self._slices[new_name] = self._slices.pop(name)
        self._check_slice(new_name)

    def _restore_slice(self) -> None:
        name, new_name = self._random.choice(list(self._slices)), self._generate_name()
        client, (request, _, expected) = self._destination, self._slices[name]
        self._call(client.create_backup, name)
        self._call(client.restore_backup, name, new_name=new_name, applied=ArrayExistsError)
        self._check_layout(new_name, request, expected)
        self._call(client.drop, new_name, applied=ArrayNotFoundError)

    def _derive_array(self) -> None:
        name, new_name = self._random.choice(list(self._slices)), self._generate_name()
        request = replace(self._choose_order(), where="level >= 20", partition_by=())
        if not request.sort_by:
            request = Slice(request.where)
        sql = f"SELECT * FROM {name} WHERE {request.where}"
        options = {"sort_by": list(request.sort_by) or None, "applied": ArrayExistsError}
        self._call(self._destination.create_array, new_name, sql, **options)
        self._check_layout(new_name, request, request.select_rows(self._slices[name][2]))
        self._call(self._destination.drop, new_name, applied=ArrayNotFoundError)

    def _drop_slice(self, name: str) -> None:
        self._check_slice(name)
        self._call(self._destination.drop, name, applied=ArrayNotFoundError)
        del self._slices[name]

    def _check_source(self) -> None:
        for tag, expected in {None: self._table, **self._tags}.items():
            self._check_rows(self._source, self.name, expected, version=tag)

    def _check_slice(self, name: str) -> None:
        request, _, expected = self._slices[name]
        self._check_layout(name, request, expected)

    def _check_layout(self, name: str, request: Slice, expected: pa.Table) -> None:
        """Check the rows, the partitions' bounds, and a filter that can skip partitions."""
        client = self._destination
        self._check_rows(client, name, expected)
        site, level = f"site-{self._random.randrange(40)}", self._random.randrange(100)
        where, condition = self._random.choice(
            [
                (f"site = '{site}'", pc.field("site") == site),
                (f"level = {level}", pc.field("level") == level),
                ("site IS NULL", pc.field("site").is_null()),
                ("value >= 1", pc.field("value") >= 1),
            ]
        )
        self._check_rows(client, name, expected.filter(condition), where=where)
        if request.partition_by:
            sizes = np.bincount(request.compute_partitions(expected), None, request.partition_count)
            actual_sizes = [len(each.rows) for each in self._call(client.list_partitions, name)]
            assert actual_sizes == sizes.tolist(), f"{name}: {actual_sizes=}, expected {sizes}"

    def _check_rows(
        self, client: shardwire.Client, name: str, expected: pa.Table, **options
    ) -> None:
        rows = self._call(_read_rows, client, name, **options)
        difference = model.find_difference(rows, expected)
        assert difference is None, f"{name} with {options}: {difference}"


def _read_rows(client: shardwire.Client, name: str, **options) -> pa.Table:
    return client.read(name, **options).read_all()
