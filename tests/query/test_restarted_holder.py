"""HT4: a change commits if a holder loses its staged copies, and no other node can take them."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import shardwire
from tests.polling import wait_until

ROW_COUNT = 100_000


@pytest.mark.parametrize("change", ["update", "delete"])
def test_change_commits_after_a_holder_restarts_empty(change):
    preload = ["tests.query.verification_gate"]
    with (
        ThreadPoolExecutor(1) as executor,
        shardwire.LocalPlatform({"mother": 3}, preload=preload) as platform,
    ):
        client, nodes = platform.connect("mother"), platform.list_nodes("mother")
        client.write("events", {"x": np.arange(ROW_COUNT)}, replicas=3)
        directory = Path(nodes[0].config.state_directory).parent.parent
        (directory / "gate").touch()
        arguments = [{"x": "0"}] if change == "update" else []
        future = executor.submit(getattr(client, change), "events", *arguments, where="x % 2 = 1")
        wait_until(lambda: list(directory.glob("reached-*")), 30)
        [path] = directory.glob("reached-*")
        node = nodes[int(path.name.removeprefix("reached-")) - 1]

        node.kill(wipe=True)
        node.start()
        (directory / "gate").unlink()

        assert future.result() == ROW_COUNT // 2
        assert client.read("events").read_all()["x"].to_numpy().sum() == sum(range(0, ROW_COUNT, 2))
