"""Control endpoints that rename an array, and that create and delete its tags.

Each is one catalog transaction that moves no rows. It closes the caller's intent, so it applies
once, and it compares the array's state, so it is ordered with every other change.
"""

from collections.abc import Awaitable, Callable
from functools import partial

from msgspec.structs import replace

from shardwire.arrays import intents, records, tags
from shardwire.arrays import version_messages as messages
from shardwire.arrays.commit import check_version, load_commit_state, require_version
from shardwire.arrays.commit_queue import get_commit_queue
from shardwire.arrays.commit_routing import Mutation
from shardwire.arrays.messages import Receipt
from shardwire.arrays.mutations import ChangedArrays, register_mutation
from shardwire.arrays.named_versions import build_absence_error, load_named_version
from shardwire.arrays.pins import PIN_PREFIX, Pin, has_pruning_tombstone
from shardwire.arrays.records import ArrayState
from shardwire.arrays.version_records import decode_version, get_part_keys, move_version_record
from shardwire.catalog import Catalog, Transaction, decode_record
from shardwire.catalog.catalog import MAX_OPERATION_COUNT, measure_transaction
from shardwire.catalog.version_index import DEFICIENT, build_entries
from shardwire.context import ControlContext
from shardwire.errors import (
    ArrayExistsError,
    ArrayNotFoundError,
    ConflictError,
    InvalidRequestError,
)
from shardwire.limits import MAX_RENAMED_BYTES, check_limit, suggest_name
from shardwire.model.metadata import Version, generate_id, get_original_id

BuildTransaction = Callable[[Catalog, Mutation, ArrayState], Awaitable[tuple[Transaction, Receipt]]]


def register_control(context: ControlContext) -> None:
    async def delete_tag(request: messages.TagRequest) -> Receipt:
        receipt = await _commit_request(context, _build_tag_deletion, request)
        # Compaction has skipped the extents that the tag retained.
        for observe_change in get_commit_queue(context).observers:
            observe_change(request.array)
        return receipt

    rename_array = partial(_commit_request, context, _build_rename)
    create_tag = partial(_commit_request, context, _build_tag_creation)
    register_mutation(context, messages.RENAME_ARRAY, rename_array, None, _list_renamed_arrays)
    register_mutation(context, messages.CREATE_TAG, create_tag, None, _list_tagged_array)
    register_mutation(context, messages.DELETE_TAG, delete_tag, None, _list_tagged_array)


def _list_renamed_arrays(request: messages.RenameRequest) -> ChangedArrays:
    details = {"old_name": request.array, "new_name": request.new_name, "replace": request.replace}
    return dict.fromkeys((request.array, request.new_name), details)


def _list_tagged_array(request: messages.TagRequest) -> ChangedArrays:
    return {request.array: {"tag": request.tag}}


async def _commit_request(
    context: ControlContext, build_transaction: BuildTransaction[Mutation], request: Mutation
) -> Receipt:
    catalog, array, intent_id = context.catalog, request.array, request.intent_id
    while True:
        # Otherwise continuous appends would win every conflict.
        async with get_commit_queue(context).get_lock(array):
            state, states = await load_commit_state(context, request)
            if receipt := states.get_outcome(request):
                return receipt
            check_version(array, state.version, request.if_version)
            try:
                transaction, receipt = await build_transaction(catalog, request, state)
            except (ArrayExistsError, ArrayNotFoundError, InvalidRequestError):
                # The refusal rests on several reads, which must describe one moment.
                if await records.load_array(catalog, array) == state:
                    raise
                continue
            revision = states.open_revisions[intent_id]
            receipt = intents.add_next_intent(intent_id, receipt)
            transaction |= intents.build_commit_intent(array, intent_id, revision, receipt)
            transaction |= records.build_compare_state(state) | states.grant_fence
            if await catalog.commit(records.limit_index_entries(transaction)):
                return receipt


def _build_receipt(version: Version) -> Receipt:
    return Receipt(get_original_id(version.id), sum(shard.row_count for shard in version.shards))


async def _build_tag_creation(
    catalog: Catalog, request: messages.CreateTagRequest, state: ArrayState
) -> tuple[Transaction, Receipt]:
    array, tag = request.array, request.tag
    tags.validate_tag(tag)
    version = current = require_version(array, state.version)
    tag_set = await tags.load_tags(catalog, array)
    if existing := tag_set.tags.get(tag):
        raise ArrayExistsError(
            f"array {array!r} already has the tag {tag!r}, on version "
            f"{get_original_id(existing.pin.version_id)}; delete that tag first"
        )
    transaction = Transaction()
    if request.version is not None:
        source = tag_set.tags.get(request.version)
        if source is not None:
            transaction = Transaction({PIN_PREFIX + source.pin.id: source.revision})
        elif not tags.is_version_id(request.version):
            tags.validate_tag(request.version)
            raise build_absence_error(array, request.version)
        version_id = source.pin.version_id if source else request.version
        if get_original_id(version_id) != get_original_id(current.id):
            version = await load_named_version(catalog, array, version_id)
            transaction |= await _load_retention_fence(catalog, version)
    pin = tags.build_tag_pin(array, tag, version.id, request.ttl)
    return transaction | tag_set.build_addition({tag: pin}), _build_receipt(version)


async def _load_retention_fence(catalog: Catalog, version: Version) -> Transaction:
    """Return the transaction under which a retired version exists and has all its blocks."""
    array, version_id = version.array, version.id
    if marker := await catalog.get(records.get_retired_key(array, version_id)):
        # A deletion of the version compares the marker, and every new pin rewrites it.
        fence = Transaction({marker.key: marker.revision}, {marker.key: marker.value})
        may_be_pruned = False
        for entry in await catalog.list_prefix(PIN_PREFIX):
            if (pin := decode_record(entry.value, Pin)).version_id == version_id:
                if pin.retains_whole_version:
                    return fence | Transaction({entry.key: entry.revision})
                may_be_pruned = True
        if not (may_be_pruned or await has_pruning_tombstone(catalog, array, version_id)):
            return fence
    raise ArrayNotFoundError(
        f"version {get_original_id(version_id)} of array {array!r} was replaced, and no tag or "
        "reader retains it"
    )


async def _build_tag_deletion(
    catalog: Catalog, request: messages.TagRequest, state: ArrayState
) -> tuple[Transaction, Receipt]:
    array = request.array
    if (tag := await tags.load_tag(catalog, array, request.tag)) is None:
        suggestion = suggest_name(request.tag, (await tags.load_tags(catalog, array)).tags)
        raise ArrayNotFoundError(f"{build_absence_error(array, request.tag)}{suggestion}")
    key = PIN_PREFIX + tag.pin.id
    receipt = Receipt(get_original_id(tag.pin.version_id), 0)
    return Transaction({key: tag.revision}, deletes=[key]), receipt


async def _build_rename(
    catalog: Catalog, request: messages.RenameRequest, state: ArrayState
) -> tuple[Transaction, Receipt]:
    """Retire the version under the old name, where pins keep it, and publish a copy of its record.

    Both records list the same objects. The copy has a new ID suffix, so no record ID is reused.
    """
    array, new_name = request.array, request.new_name
    if new_name == array:
        raise InvalidRequestError(f"{new_name=} is the array's current name")
    version = require_version(array, state.version)
    target = await records.load_array(catalog, new_name)
    if target.version is not None and not request.replace:
        raise ArrayExistsError(f"array {new_name!r} already exists; rename with replace")
    renamed = _rename_version(version, new_name)
    transaction = records.build_drop(state) | records.build_publish(target, renamed)
    # Only the failure domains can tell whether the old name's entry was needed.
    transaction |= build_entries(new_name, [DEFICIENT])
    transaction |= await _build_tag_move(catalog, version, renamed)
    transaction = records.limit_index_entries(transaction)
    quantity = f"byte count of the catalog records of array {array!r} and its tagged versions"
    check_limit(quantity, measure_transaction(transaction), MAX_RENAMED_BYTES)
    return transaction, _build_receipt(version)


def _rename_version(version: Version, new_name: str) -> Version:
    if version.pending_transfer is not None:
        # The transfer finds its version by name. The client repeats the request.
        raise ConflictError(
            f"array {version.array!r} cannot be renamed until transfer "
            f"{version.pending_transfer!r} has replicated it"
        )
    version_id = f"{get_original_id(version.id)}+{generate_id()}"
    return replace(version, array=new_name, id=version_id, namespace=records.get_namespace(version))


async def _build_tag_move(catalog: Catalog, current: Version, renamed: Version) -> Transaction:
    """Give the new name the array's tags, and a retired copy of each other tagged version."""
    array, new_name = current.array, renamed.array
    fence = await tags.load_stamp_fence(catalog, array)
    moved = await tags.load_tags(catalog, array)
    if not moved.tags:
        return moved.build_removal()
    existing = await tags.load_tags(catalog, new_name)
    if duplicates := sorted(moved.tags.keys() & existing.tags.keys()):
        raise ArrayExistsError(
            f"arrays {array!r} and {new_name!r} both have the tags {tags.format_tags(duplicates)}"
        )
    new_ids, puts = {current.id: renamed.id}, dict[str, bytes]()
    version_ids = {tag.pin.version_id for tag in moved.tags.values()} - {current.id}
    keys = [records.get_version_key(array, version_id) for version_id in version_ids]
    for start in range(0, len(keys), MAX_OPERATION_COUNT):
        for entry in await catalog.get_many(keys[start : start + MAX_OPERATION_COUNT]):
            if entry is None or (version := await decode_version(catalog, entry)) is None:
                raise ConflictError(f"a tagged version of {array!r} changed during the rename")
            copy = _rename_version(version, new_name)
            new_ids[version.id] = copy.id
            puts[records.get_version_key(new_name, copy.id)] = move_version_record(
                entry.value, copy
            )
            puts |= records.build_mark_retired(new_name, copy.id).puts
            puts |= records.build_index_entries(copy, bool(get_part_keys(entry.value)), None).puts
    pins = {
        name: tags.build_tag_pin(new_name, name, new_ids[pin.version_id], pin.ttl)
        for name, (pin, _) in moved.tags.items()
    }
    return fence | moved.build_removal() | Transaction(puts=puts) | existing.build_addition(pins)
