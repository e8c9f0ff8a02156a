"""Kills a process at random points while it seals, derives, frees and compacts."""

import random
import subprocess
import sys
import time
from contextlib import closing

import numpy as np

from shardwire.store import BlockStore

BUDGET_BYTES = 256 << 20
RETAINED_COUNT = 20


def generate_block(number):
    return np.full(number * 7919 % 300_000 + 1, number % 251, np.uint8)


def write_until_killed(directory):
    store = BlockStore(directory, BUDGET_BYTES)
    number = max(map(int, store.list_object_ids()), default=-1)
    while True:
        number += 1
        if number % 2:
            store.derive("intent", str(number), str(number - 1), {1: generate_block(number)})
        else:
            store.put("intent", str(number), [generate_block(number)] * 2, bytes(4000))
        print(number, flush=True)
        old_ids = [key for key in store.list_object_ids() if int(key) <= number - RETAINED_COUNT]
        store.free(old_ids, "intent")


def test_acknowledged_objects_survive_sigkill(store_directory):
    generator, incarnations = random.Random(0), set()
    for _ in range(12):
        command = [sys.executable, __file__, store_directory]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            output = process.stdout.readline()
            time.sleep(generator.uniform(0, 0.05))
            process.kill()
            last_number = int((output + process.stdout.read()).split()[-1])

        with closing(BlockStore(store_directory, BUDGET_BYTES)) as store:
            incarnations.add(store.incarnation)
            numbers = set(map(int, store.list_object_ids()))
            assert numbers >= set(range(last_number + 1)[-RETAINED_COUNT:])
            for number in numbers:
                with store.open(str(number)) as stored:
                    assert np.array_equal(stored.get_block(0), generate_block(number - number % 2))
                    assert np.array_equal(stored.get_block(1), generate_block(number))

    assert len(incarnations) == 1
    with closing(BlockStore(store_directory, BUDGET_BYTES)) as store:
        store.free(store.list_object_ids(), "intent")
        assert store.get_usage().used_bytes == 0
    assert (store_directory / "segment").stat().st_blocks == 0


if __name__ == "__main__":
    write_until_killed(sys.argv[1])
