from shardwire.transfer.receiver.hedging import Activity, HedgePolicy


def test_silence_is_hedged_unless_other_requests_have_similar_gaps():
    policy, silent = HedgePolicy(), Activity(0, 0)
    assert not policy.should_hedge(silent, 0.4)
    assert policy.should_hedge(silent, 0.6)

    policy.record_bytes(Activity(0, 0), 1000, 0.45)
    assert not policy.should_hedge(silent, 0.6)
    assert policy.should_hedge(silent, 1.0)


def test_one_slow_completion_does_not_hide_a_lagging_request():
    policy = HedgePolicy()
    for wire_bytes in (1000, 100_000):
        policy.record_completion(wire_bytes, 1)
    assert policy.is_lagging(Activity(0, 1, 1000), 1)
    assert not policy.should_hedge(Activity(0, 1, 1000), 1)


def test_a_request_far_below_the_completed_rates_is_hedged():
    policy = HedgePolicy()
    assert not policy.should_hedge(Activity(0, 3, 1000), 3)

    policy.record_completion(100_000, 1)
    assert policy.should_hedge(Activity(0, 3, 1000), 3)
    assert not policy.should_hedge(Activity(0, 3, 200_000), 3)
