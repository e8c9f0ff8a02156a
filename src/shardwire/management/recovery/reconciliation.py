"""Repairs the records that a gap in the commit logs left inconsistent, and reports the doubts.

A record of a kind that this module does not know is restored as replayed.
"""

from collections.abc import Collection, Iterable, Mapping
from contextlib import suppress

from shardwire.arrays import records
from shardwire.arrays.pins import PIN_PREFIX, Pin
from shardwire.arrays.version_records import get_part_keys
from shardwire.catalog import decode_record
from shardwire.catalog.identity import MEMBER_PREFIX
from shardwire.catalog.record_kinds import is_durable_key
from shardwire.catalog.restore import Replay
from shardwire.cluster.members import Member
from shardwire.cluster.messages import RecoveryReport
from shardwire.errors import CorruptDataError
from shardwire.model.metadata import get_original_id
from shardwire.transfer import records as transfer_records


def get_record_meaning(key: str, value: bytes | None) -> object:
    """Return the part of a record on which a promise depends."""
    if value is None:
        return None
    if key.startswith(records.ARRAY_PREFIX):
        # Compaction changes an array's pointer, but not its rows.
        return get_original_id(decode_record(value, records.ArrayPointer).version_id)
    if key.startswith(PIN_PREFIX):
        pin = decode_record(value, Pin)
        return get_original_id(pin.version_id), pin.is_second_copy
    if key.startswith(transfer_records.RECORD_PREFIX):
        record = decode_record(value, transfer_records.TransferRecord)
        return record.intent_id, record.snapshot_id, record.status.state
    if key.startswith(MEMBER_PREFIX):
        member = decode_record(value, Member)
        return member.is_draining, member.is_removed
    return value


def reconcile_arrays(
    replay: Replay, missing_nodes: list[int], truncated_names: Collection[str] = ()
) -> tuple[dict[str, bytes], RecoveryReport]:
    """Repair the array records that a gap in the commit logs left inconsistent."""
    values = dict(replay.values)
    suspects = _list_array_names(values if missing_nodes else ()).union(truncated_names)
    current_ids: dict[str, str] = {}
    for name in _list_array_names(values):
        if records.get_array_key(name) in values and not _has_current_version(name, values):
            # A transaction with no known outcome has replaced or dropped this version.
            suspects.add(name)
            _repair_pointer(name, values, replay)
        if pointer := values.get(records.get_array_key(name)):
            current_ids[name] = _get_version_id(pointer)
    for key, value in list(values.items()):
        if key.startswith(records.VERSION_PREFIX):
            _, name, version_id = key.split("/", 2)
            if not _has_parts(value, values):
                del values[key]
            if current_ids.get(name) != version_id:
                values.update(records.build_mark_retired(name, version_id).puts)
        elif key.startswith(transfer_records.RECORD_PREFIX):
            _restore_request(value, values, replay)
    # Another version's record matters only together with a change of the array's pointer.
    current_keys = {records.get_version_key(*item) for item in current_ids.items()}
    suspects |= _list_array_names(
        key
        for key in replay.uncertain_keys
        if key.startswith(records.ARRAY_PREFIX) or key in current_keys
    )
    report = RecoveryReport(
        arrays=sorted(current_ids),
        unverified_arrays=sorted(suspects),
        missing_nodes=missing_nodes,
        unverified_records=sorted(
            key
            for key in replay.uncertain_keys
            if is_durable_key(key) and not key.startswith(records.ARRAY_PREFIX)
        ),
    )
    return values, report


def _repair_pointer(name: str, values: dict[str, bytes], replay: Replay) -> None:
    """Apply the proposals that superseded the version, or else return to the last known one."""
    array_key = records.get_array_key(name)
    pointers = [*replay.earlier_values.get(array_key, ()), values[array_key]]
    # A node proposes a second successor of a version only if it has not seen the first apply.
    candidates = [item for item in replay.unsettled if array_key in (*item.puts, *item.deletes)]
    while array_key in values:
        version_id = _get_version_id(values[array_key])
        if record := values.get(records.get_version_key(name, version_id)):
            _restore_parts(record, values, replay)
        if _has_current_version(name, values):
            return
        retired_key = records.get_retired_key(name, version_id)
        if not (successors := [item for item in candidates if retired_key in item.puts]):
            break
        candidates.remove(successor := successors[-1])
        replay.apply_unsettled(successor, values)
        pointers += filter(None, [values.get(array_key)])
    if values.pop(array_key, None) is None:
        return
    for pointer in reversed(pointers):
        version_id = _get_version_id(pointer)
        version_key = records.get_version_key(name, version_id)
        for record in _list_known_values(version_key, replay):
            _restore_parts(record, values, replay)
            if _has_parts(record, values):
                values.update({array_key: pointer, version_key: record})
                values.pop(records.get_retired_key(name, version_id), None)
                return


def _list_known_values(key: str, replay: Replay) -> list[bytes]:
    """Return the committed values of `key`, newest first, and then those of unknown outcome."""
    committed = [replay.values.get(key), *reversed(replay.earlier_values.get(key, ()))]
    proposed = [proposal.puts.get(key) for proposal in replay.unsettled]
    return [value for value in (*committed, *proposed) if value is not None]


def _restore_parts(version_record: bytes, values: dict[str, bytes], replay: Replay) -> None:
    """A part's key determines its value, so any transaction that wrote it can supply it."""
    with suppress(CorruptDataError):
        for key in get_part_keys(version_record) or ():
            values.update((key, value) for value in _list_known_values(key, replay))


def _restore_request(transfer_record: bytes, values: dict[str, bytes], replay: Replay) -> None:
    """Like a part, a request has a key that determines its value."""
    with suppress(CorruptDataError):
        if key := decode_record(transfer_record, transfer_records.TransferRecord).request_key:
            values.update((key, value) for value in _list_known_values(key, replay))


def _get_version_id(pointer: bytes) -> str:
    return decode_record(pointer, records.ArrayPointer).version_id


def _has_current_version(name: str, values: Mapping[str, bytes]) -> bool:
    version_id = _get_version_id(values[records.get_array_key(name)])
    record = values.get(records.get_version_key(name, version_id))
    is_retired = records.get_retired_key(name, version_id) in values
    return record is not None and _has_parts(record, values) and not is_retired


def _has_parts(version_record: bytes, values: Mapping[str, bytes]) -> bool:
    with suppress(CorruptDataError):
        return all(key in values for key in get_part_keys(version_record) or ())
    # Without the record, the nodes would free the rows.
    return True


def _list_array_names(keys: Iterable[str]) -> set[str]:
    prefixes = (records.ARRAY_PREFIX, records.VERSION_PREFIX)
    return {key.split("/")[1] for key in keys if key.startswith(prefixes)}
