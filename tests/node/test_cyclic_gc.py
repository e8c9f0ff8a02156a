import gc

from shardwire.system.cyclic_gc import defer_collections


def test_thresholds_return_after_the_last_of_overlapping_blocks():
    expected = gc.get_threshold()
    first, second = defer_collections(), defer_collections()

    first.__enter__()
    with second:
        first.__exit__(None, None, None)
        assert gc.get_threshold()[0] > expected[0]

    assert gc.get_threshold() == expected
