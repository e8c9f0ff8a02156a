"""The age of transfer IDs, which must not depend on a wall clock."""

from shardwire.transfer.retention import RetentionClock

DAY_SECONDS = 86_400


def test_record_expires_after_seven_observed_days_across_restarts(harness):
    async def run_test():
        catalog, now = await harness.open(node=1), 0
        revision = await catalog.transact({}, {"transfers/nightly": b""})
        are_expired = []
        for _ in range(8):
            # The time between two processes does not count.
            now += 100 * DAY_SECONDS
            clock = RetentionClock(catalog, lambda: now)  # noqa: B023
            await clock.find_expired_revision()
            now += DAY_SECONDS
            are_expired.append(revision <= await clock.find_expired_revision())
        assert are_expired == [False] * 6 + [True] * 2

    harness.run(run_test())
