from shardwire.concurrency.adaptive_timeout import AdaptiveTimeout


def test_timeout_rises_at_once_and_decays_within_its_bounds():
    now = 0.0
    timeout = AdaptiveTimeout(1, 8, lambda: now)

    timeout.record_latency(100)
    timeout.record_latency(0.01)
    assert timeout.seconds == 8
    now += 5
    assert timeout.seconds == 4
    now += 60
    assert timeout.seconds == 1
