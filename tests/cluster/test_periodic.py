import asyncio
import gc
from contextlib import suppress

from shardwire.cluster.periodic import wait_with_checks
from shardwire.errors import CatalogUnavailableError, ConflictError


def test_work_that_fails_during_its_cancellation_logs_nothing(caplog):
    async def fail_on_cancellation():
        with suppress(asyncio.CancelledError):
            await asyncio.Event().wait()
        raise CatalogUnavailableError("the work failed")

    async def fail_check():
        raise ConflictError("the check failed")

    async def run_work():
        try:
            await wait_with_checks(fail_on_cancellation(), fail_check, 0)
        except ConflictError as error:
            await asyncio.sleep(0)
            return str(error)

    assert asyncio.run(run_work()) == "the check failed"
    gc.collect()
    assert "the work failed" not in caplog.text
