from shardwire.store.collapse import CollapseLimiter


def test_only_a_slow_request_suspends_later_ones():
    limiter = CollapseLimiter()
    limiter.record_end(limiter.record_start(1, now=0), now=0.001)
    assert limiter.is_allowed(now=0.001)

    deadline = limiter.record_start(1, now=1)
    assert limiter.is_allowed(now=1.001)
    assert not limiter.is_allowed(now=1.5)

    limiter.record_end(deadline, now=2)
    assert not limiter.is_allowed(now=10)
    assert limiter.is_allowed(now=60)


def test_only_sustained_fast_allocation_needs_huge_pages():
    limiter = CollapseLimiter()
    assert not any(limiter.record_demand(4 << 20, now=step / 10) for step in range(100))
    assert [limiter.record_demand(4 << 20, now=10 + step / 1000) for step in range(10)][-1]
    assert not limiter.record_demand(4 << 20, now=11)
