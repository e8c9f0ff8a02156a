"""The error that each failover loop raises once all holders have failed, and errors' reasons."""

import asyncio
import pickle
from types import SimpleNamespace

import pytest

from shardwire.cluster.calls import call_any_holder
from shardwire.errors import (
    DataUnavailableError,
    ErrorReason,
    NodeUnreachableError,
    OverloadedError,
)
from shardwire.manifest.storage import call_manifest_holders
from shardwire.rpc.protocol import ErrorMessage, decode_json, describe_error, encode_json
from shardwire.scan.fetch import list_pieces
from shardwire.scan.holders import try_holders

SHARD = SimpleNamespace(manifest_id="id", manifest_holders=(1, 2), row_count=1, node=1)


def call_concurrently(call_holder):
    async def call_later(node):
        return call_holder(node)

    asyncio.run(call_any_holder([1, 2], call_later, lambda node: False))


def call_in_turn(call_holder):
    try_holders([1, 2], set(), call_holder)


def load_manifest(call_holder):
    directory = SimpleNamespace(is_responsive=lambda *_: True, is_alive=lambda node: True)
    context = SimpleNamespace(
        config=SimpleNamespace(node=1), directory=directory, rpc=SimpleNamespace(suspects=None)
    )
    call_manifest_holders(context, SHARD, lambda node, timeout: call_holder(node))


def list_shard(call_holder):
    client = SimpleNamespace(call=lambda node, *_, timeout: call_holder(node))
    list_pieces(client, {1: 1, 2: 2}, b"", SimpleNamespace(shard=SHARD))


@pytest.mark.parametrize("run_loop", [call_concurrently, call_in_turn, load_manifest, list_shard])
@pytest.mark.parametrize(
    ("error_types", "expected_type"),
    [
        ((OverloadedError, DataUnavailableError), OverloadedError),
        ((NodeUnreachableError, OverloadedError), OverloadedError),
        ((NodeUnreachableError, DataUnavailableError), DataUnavailableError),
    ],
)
def test_overloaded_holder_is_not_reported_as_unavailable(run_loop, error_types, expected_type):
    def call_holder(node):
        raise error_types[node - 1]("injected")

    with pytest.raises(DataUnavailableError, match="injected") as raised:
        run_loop(call_holder)

    assert raised.type is expected_type


@pytest.mark.parametrize("run_loop", [call_concurrently, call_in_turn, load_manifest, list_shard])
def test_combined_error_has_no_reason(run_loop):
    def call_holder(node):
        raise NodeUnreachableError("cannot reach live nodes", reason=ErrorReason.LOST_LINKS)

    with pytest.raises(DataUnavailableError, match="cannot reach live nodes") as raised:
        run_loop(call_holder)

    assert raised.value.reason is None


def test_result_of_a_suspect_ends_its_suspicion():
    suspects = {1, 2}

    assert try_holders([1, 2], suspects, str) == "1"
    assert suspects == {2}


@pytest.mark.parametrize("reason", [None, ErrorReason.LOST_LINKS])
def test_reason_survives_the_network_and_pickling(reason):
    content = encode_json(describe_error("test", NodeUnreachableError("text", reason=reason)))

    error = pickle.loads(pickle.dumps(decode_json(content, ErrorMessage).to_exception()))

    assert (type(error), str(error), error.reason) == (NodeUnreachableError, "text", reason)
