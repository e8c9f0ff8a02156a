"""Time `stall_timeout` and `deadline` across a takeover, and count false stalls."""

import time
from concurrent.futures import ThreadPoolExecutor

import shardwire
from shardwire.sample_data import generate_events


def wait_for_error(transfer):
    try:
        transfer.wait()
    except shardwire.TransferFailedError:
        return transfer.last_status.error
    return None


with shardwire.LocalPlatform({"mother": 4, "lab": 4}) as platform:
    mother, lab = platform.connect("mother"), platform.connect("lab")
    mother.write("small", generate_events(1, 0, 200_000))
    mother.write("large", generate_events(1, 0, 1_500_000), replicas=1)
    mother.limit_destination("lab", node_mbit=8)

    def pull_small(index):
        return wait_for_error(lab.pull("mother", "small", name=f"a{index}", stall_timeout=0.5))

    for thread_count in (1, 2):
        with ThreadPoolExecutor(thread_count) as pool:
            indices = range(100 * thread_count, 100 * thread_count + 12)
            errors = list(filter(None, pool.map(pull_small, indices)))
        print(f"{thread_count=}: {len(errors)} of 12 capped pulls stalled", errors[:1])

    mother.limit_destination("lab", node_mbit=1)
    for option in ("deadline", "stall_timeout"):
        transfer = lab.pull("mother", "large", **{option: 10})
        start_time = time.monotonic()
        for node in platform.list_nodes("mother") if option == "stall_timeout" else ():
            node.kill()
        time.sleep(7)
        coordinator = platform.get_node("lab", transfer.last_status.coordinator)
        coordinator.kill()
        error = wait_for_error(transfer)
        print(f"{time.monotonic() - start_time:.1f} s: {error[:60]}")
        coordinator.start()
