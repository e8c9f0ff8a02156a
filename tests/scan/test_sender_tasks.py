from types import SimpleNamespace

import pytest

from shardwire.bulk.channel import ChannelClosedError
from shardwire.scan.scheduler import Scheduler
from shardwire.scan.sender import _run_task


def test_exit_of_a_bulk_process_during_its_task_is_no_internal_error(caplog):
    def call_exited_process():
        raise ChannelClosedError("the connection ended")

    job = Scheduler(1, 1 << 20).get_job("lab", "pull")
    with pytest.raises(ChannelClosedError):
        _run_task(job, SimpleNamespace(is_abandoned=None), call_exited_process)
    assert not [each for each in caplog.records if each.name == "shardwire.rpc.protocol"]
