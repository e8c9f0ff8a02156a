"""Models of the destination's catalog and of the source. They assert safety."""

from itertools import pairwise

from msgspec.structs import replace

from shardwire import errors
from shardwire.arrays.pins import Pin, renew_record
from shardwire.catalog import Transaction
from shardwire.cluster.members import Member
from shardwire.cluster.membership import CHANGE_KEY
from shardwire.model.metadata import NodeAddress, Shard
from shardwire.model.planning import compute_partition
from shardwire.reordering import Buckets, RowOrder, SortKey
from shardwire.scan.messages import SignedShard, Size
from shardwire.transfer.messages import FINAL_STATES, Snapshot
from shardwire.transfer.records import Checkpoint, build_change_intents
from shardwire.transfer.shuffle.messages import SliceSample

ROW_BYTES = 1000
OWNER_KEY = "owner"


class Catalog:
    def __init__(self, record, node_count):
        self.record = replace(record, revision=1)
        self.checkpoint, self.checkpoint_time = Checkpoint(), 0.0
        self.members = {
            node: Member(NodeAddress("lab", node, "", 0, 0), str(node))
            for node in range(node_count)
        }
        self.revisions = {CHANGE_KEY: 1, OWNER_KEY: 1}
        self.intent_keys = set(build_change_intents(None, record).puts)
        self.shards = None
        self.drained_nodes = set()
        self.is_owner_allowed = True
        self.is_name_taken = self.is_dropped = False

    def is_open(self, intent_id):
        return f"intents/{intent_id}" in self.intent_keys

    def update_member(self, node, **changes):
        self.members = {**self.members, node: replace(self.members[node], **changes)}
        self.revisions[CHANGE_KEY] += 1

    def authorize_owner(self):
        if not self.is_owner_allowed:
            raise errors.PermissionDeniedError("the owner was dropped")
        return Transaction({OWNER_KEY: self.revisions[OWNER_KEY]})

    def save_record(self, record, checkpoint, now, conditions=None, shards=None, schema=None):
        previous = self.record
        expected = conditions.expected.items() if conditions else ()
        if (
            previous is None
            or previous.revision != record.revision
            or any(self.revisions[key] != revision for key, revision in expected)
        ):
            raise errors.StaleEpochError("a comparison failed")
        if schema is not None and self.is_name_taken:
            raise errors.ArrayExistsError("the name was taken")
        self._check_change(previous, record, shards, schema)
        change = build_change_intents(previous, record)
        self.intent_keys = (self.intent_keys | set(change.puts)) - set(change.deletes)
        self.shards = self.shards if shards is None else shards
        self.record = replace(record, revision=record.revision + 1)
        self.checkpoint, self.checkpoint_time = checkpoint, now
        return self.record

    def _check_change(self, previous, record, shards, schema):
        old, new = previous.status, record.status
        assert old.state not in FINAL_STATES or new.state == old.state, "a final state changed"
        assert old.source_version in (None, new.source_version), "the snapshot changed"
        is_commit = new.state == "committed" != old.state
        assert is_commit == (schema is not None), "the commit and the publication are separate"
        assert not is_commit or self.is_owner_allowed, "a dropped user's pull committed"
        assert not is_commit or previous.parts == record.parts, "an unrecorded plan committed"
        if shards is not None:
            assert sum(shard.row_count for shard in shards) == new.row_count, "rows are missing"
            holders = {node for shard in shards for node in shard.extent_holders}
            assert not holders & self.drained_nodes, "a drained node holds rows"


class Source:
    def __init__(self, shard_row_counts, admission_time):
        self.shard_row_counts = shard_row_counts
        self.admission_time = admission_time
        self.pin, self.renewal_time = None, 0.0
        self.is_released = self.was_forced = False
        self.is_granted = True
        self.critical_domains = frozenset()
        # The results of draw_buckets, if the pull partitions or sorts.
        self.sample, self.bucket_row_counts = None, []
        # How much larger the first bucket's fragments seem, so that the buckets are assigned again.
        self.first_bucket_factor = 1

    def has_pin(self, now):
        if self.pin is not None and now > self.renewal_time + self.pin.ttl:
            self.release_pin()
        return self.pin is not None

    def release_pin(self):
        self.pin, self.is_released = None, True

    def cancel_pin(self, now, force):
        if self.has_pin(now) and (force or not self.pin.is_second_copy):
            self.was_forced |= force
            self.release_pin()

    def pin_snapshot(self, request, now):
        has_pin = self.has_pin(now)
        if self.is_granted or (has_pin and self.pin.is_second_copy):
            if self.is_released:
                raise errors.PinReleasedError("the pin was released or expired")
            pin = Pin("pin", "events", "v1", request.ttl, "lab", request.transfer_id)
            pin = replace(pin, phase=request.phase, sequence=request.sequence)
            self.pin, self.renewal_time = renew_record(self.pin, pin) if has_pin else pin, now
        if not self.is_granted:
            raise errors.PermissionDeniedError("the grant was revoked")
        if self.pin.phase == "queued":
            if now < self.admission_time:
                return Snapshot(version_id="v1", queue_position=5)
            self.pin = replace(self.pin, phase="sending")
        shards = tuple(SignedShard(Shard(0, count), b"") for count in self.shard_row_counts)
        return Snapshot(
            version_id="v1",
            shards=shards,
            layout=len(shards),
            critical_domains=self.critical_domains,
            checksum=len(shards),
        )


def draw_buckets(random, row_count, node_count):
    """Return a sample, and the true row count of each of its buckets."""
    is_sorted_globally = random.random() < 0.25
    partition_count = 1 if is_sorted_globally else random.choice([1, 3, 4 * node_count])
    order = RowOrder(() if is_sorted_globally else (0,), partition_count, (SortKey(0),))
    added = random.choices(range(min(partition_count, 3)), k=random.choice([0, 8]))
    partitions = tuple(sorted([*range(partition_count), *added]))
    weights = [1, *(random.choice([0, 1, 1, 2]) for _ in partitions[1:])]
    row_counts = [b - a for a, b in pairwise(compute_partition([row_count], [1], weights))]
    stride = max(1, row_count // 2000)
    sample_counts = tuple(count // stride for count in row_counts)
    sizes = (stride, max(1, *row_counts), ROW_BYTES, 1)
    return SliceSample(order, Buckets(b"", partitions), sample_counts, *sizes), row_counts


def count_runs(snapshot):
    row_counts = [signed.shard.row_count for signed in snapshot.shards]
    return [(Size(n, n * ROW_BYTES, n * ROW_BYTES),) if n else () for n in row_counts]
