"""The copies of commits that a node sends to two others."""

import asyncio
from unittest.mock import AsyncMock, Mock, patch

from shardwire.catalog import encode_record
from shardwire.catalog.commit_log import Proposal
from shardwire.management import commit_mirror
from shardwire.model.metadata import generate_id
from shardwire.rpc.protocol import decode_json, encode_json
from shardwire.transfer.messages import SliceSpec, TransferStatus
from shardwire.transfer.records import RECORD_PREFIX


def build_record(transfer_id):
    spec = SliceSpec(source_cluster="mother", source_array="events", name=transfer_id)
    fields = {"owner": "ann", "attempt": 1, "coordinator": 0, "start_time": 0.0}
    return encode_record(TransferStatus(id=transfer_id, request=spec, **fields))


def test_copy_of_a_group_commit_is_exact_and_smaller_than_its_records():
    """SX14: in a burst of pulls, the copies were the largest traffic of the coordinator's link."""
    puts = {RECORD_PREFIX + each: build_record(each) for each in (generate_id() for _ in range(8))}
    commit = Proposal(generate_id(), 1, puts, [], revision=2)
    context = Mock(start_task=asyncio.ensure_future)
    context.catalog.identity.epoch, context.catalog.store_copy = "epoch", AsyncMock()
    with patch.object(commit_mirror, "get_control_monitor"):
        mirror = commit_mirror.CommitMirror(context)
    mirror._choose_holders, mirror._send_copy = lambda: ["holder"], AsyncMock()

    asyncio.run(mirror.copy_commit(commit))
    body = encode_json(mirror._send_copy.call_args.args[1])
    asyncio.run(mirror.store_commit(decode_json(body, commit_mirror.CommitCopy), Mock()))

    context.catalog.store_copy.assert_awaited_once_with(commit)
    assert len(body) < sum(map(len, puts.values())) / 2
