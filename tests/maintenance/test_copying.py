from unittest.mock import MagicMock

import pytest

from shardwire.errors import CorruptDataError, InsufficientMemoryError, NodeUnreachableError
from shardwire.maintenance.copying import Copier
from shardwire.maintenance.messages import Copy


def fetch_objects(error, object_count):
    """Return the failures and the requests of copies from a source that raises `error`."""
    context = MagicMock(config=MagicMock(core_count=2))
    # No object shares blocks.
    context.rpc.call.return_value = {}, None
    context.rpc.open_call.side_effect = error
    copies = (Copy(str(index), 1000, (1,)) for index in range(object_count))
    failures = Copier(context).fetch_objects(copies, "intent")
    return failures, [call.args[2] for call in context.rpc.open_call.call_args_list]


def test_a_corrupt_copy_is_repeated_without_compression():
    failures, (first, second) = fetch_objects(CorruptDataError("wrong checksum"), 1)
    assert failures == {"0": "node 1: wrong checksum"}
    assert first.options.compression.effort > second.options.compression.effort == 0


def test_a_silent_source_costs_one_timeout():
    failures, requests = fetch_objects(NodeUnreachableError("timed out"), 20)
    assert (len(failures), len(requests)) == (20, 1)


def test_a_source_that_answers_no_call_costs_one_timeout():
    context = MagicMock(config=MagicMock(core_count=2))
    rpc = context.rpc
    rpc.call.side_effect = rpc.open_call.side_effect = NodeUnreachableError("timed out")
    copies = (Copy(str(index), 1000, (1,)) for index in range(20))
    failures = Copier(context).fetch_objects(copies, "intent")
    assert (len(failures), rpc.call.call_count + rpc.open_call.call_count) == (20, 1)


def test_full_memory_ends_the_job():
    with pytest.raises(InsufficientMemoryError):
        fetch_objects(InsufficientMemoryError(), 20)
