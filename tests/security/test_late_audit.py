"""Changes that commit after their requests have failed."""

import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import shardwire
from tests.support.cases import with_control
from tests.support.platforms import capture_error, requires_etcd


@requires_etcd
@with_control
def test_every_created_user_is_audited_after_quorum_loss(has_trigger):
    """UL11. A change that etcd's leader has accepted commits once its followers resume."""
    with shardwire.LocalPlatform({"mother": 2}, catalog="etcd") as platform:
        client, catalog = platform.connect("mother", timeout=3), platform.get_catalog("mother")
        stop_event, thread_count = threading.Event(), 80

        def create_users(index):
            time.sleep(0.5 * index / thread_count)
            while not stop_event.is_set():
                capture_error(lambda: client.create_user(f"user_{uuid.uuid4().hex}"))

        with ThreadPoolExecutor(thread_count) as pool:
            pool.map(create_users, range(thread_count))
            try:
                for _ in range(2):
                    time.sleep(4)
                    leader = catalog.find_leader()
                    paused = [m for m in catalog.members if has_trigger and m is not leader]
                    for member in paused:
                        member.pause()
                    time.sleep(12 * has_trigger)
                    for member in paused:
                        member.resume()
            finally:
                stop_event.set()
        time.sleep(10)

        client = platform.connect("mother")
        users = {each.name for each in client.list_principals() if each.name.startswith("user_")}
        audited = {each.details.get("user") for each in client.read_audit_log(limit=10_000).events}
        assert not users - audited
