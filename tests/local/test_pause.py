import sqlite3
import time
from contextlib import closing
from functools import partial

import shardwire
from tests.support.platforms import capture_error, collect_samples


def test_paused_node_never_holds_the_write_lock_of_sqlite():
    with shardwire.LocalPlatform({"lab": 2}) as platform:
        client = platform.connect("lab", addresses=platform.get_addresses("lab")[1:])
        node = platform.get_node("lab", 1)
        write_record = partial(capture_error, partial(client.limit_destination, "lab"))
        with collect_samples(write_record, 0), collect_samples(write_record, 0):
            for _ in range(100):
                node.pause()
                try:
                    with closing(sqlite3.connect(node.config.catalog.sqlite_path)) as connection:
                        connection.execute("BEGIN IMMEDIATE")
                finally:
                    node.resume()
                time.sleep(0.005)
