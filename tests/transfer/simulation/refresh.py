"""A platform on which the transfer replaces an array that has most of its rows."""

from collections import Counter, defaultdict
from contextlib import suppress
from itertools import pairwise
from typing import NamedTuple

from msgspec.structs import astuple, replace

from shardwire.arrays.placement import is_writable
from shardwire.errors import DataUnavailableError, ShardwireError
from shardwire.transfer.coordinator import events
from shardwire.transfer.coordinator.attempt import RENEWAL_SECONDS
from shardwire.transfer.receiver.messages import ReceiveRequest
from shardwire.transfer.reuse.messages import LinkedRun, Match, Reuse
from tests.transfer.simulation.model import ROW_BYTES
from tests.transfer.simulation.platform import CALL_TIMEOUT_SECONDS, Platform

_EXTENTS_PER_NODE = 4
# A reservation's reply, or its timeout, shows a lost holder within this time.
_DETECTION_SECONDS = RENEWAL_SECONDS + CALL_TIMEOUT_SECONDS + 0.1


class BaseExtent(NamedTuple):
    start: int
    stop: int
    owner: int
    holders: tuple


class Adoption(NamedTuple):
    process: int
    # The row count and the holders of each adopted extent.
    extents: list
    holder_incarnations: dict
    delegations: list

    def count_rows(self, min_copy_count=0):
        return sum(count for count, holders in self.extents if len(holders) >= min_copy_count)


class RefreshPlatform(Platform):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.replicas = self.catalog.record.replicas
        self.base = list(self._generate_base())
        # Each link is an extent, a node and that node's incarnation.
        self.links, self.adoptions = set(), {}
        # By part ID and incarnation, the fewest received bytes with which it was complete.
        self._received_bytes = {}

    def _generate_base(self):
        random, nodes = self.random, range(len(self.workers))
        row_count, count = sum(self.source.shard_row_counts), _EXTENTS_PER_NODE * len(nodes)
        kept_share, moved_share = random.choice([0.2, 0.8, 1.0]), random.choice([0.0, 0.5])
        for index, rows in enumerate(pairwise(row_count * i // count for i in range(count + 1))):
            owner = index // _EXTENTS_PER_NODE
            holders = random.sample(nodes, self.replicas)
            if owner not in holders and random.random() >= moved_share:
                holders[0] = owner
            if rows[0] < rows[1] and random.random() < kept_share:
                yield BaseExtent(*rows, owner, tuple(holders))

    def has_rows(self, shard):
        part_id, incarnation, _ = shard.manifest_id.split("/", 2)
        worker, expected = self.workers[shard.node], self._received_bytes[part_id, int(incarnation)]
        stored_bytes = worker.stored_bytes[self.catalog.record.intent_id, part_id]
        return worker.incarnation == int(incarnation) and stored_bytes >= expected

    def _execute_command(self, command, seconds):
        result = super()._execute_command(command, seconds)
        if isinstance(command, events.CountSlice) and command.finds_reuse:
            return replace(result, reuse=self._link_base())
        if isinstance(command, events.ReserveMemory):
            is_closed = command.request.fence.link_intent_id in command.request.closed_intent_ids
            assert not (is_closed and self.catalog.shards), "published links were freed"
        if isinstance(command, events.SaveRecord) and command.schema is not None:
            for _, holders in self._list_adopted_extents(command.record):
                assert self.catalog.drained_nodes.isdisjoint(holders), "a drained node holds rows"
        return result

    def _link_base(self):
        runs, sizes, members = defaultdict(list), defaultdict(Counter), self.catalog.members
        for extent in self.base:
            start, stop, owner, holders = extent
            holders = [n for n in holders if self.is_running(n) and is_writable(members[n])]
            self.links.update((extent, node, self.workers[node].incarnation) for node in holders)
            if holders:
                size = (stop - start) * ROW_BYTES
                missing_bytes = size * (len(holders) < self.replicas)
                runs[owner].append(LinkedRun(*extent[:3], stop - start, size, 0, missing_bytes))
                sizes[owner].update(dict.fromkeys(holders, size))
        return Reuse(tuple(Match(tuple(runs[node]), sizes[node]) for node in runs), True)

    def _adopt_links(self, part, lost_holders):
        adoption = Adoption(self.workers[part.node].process, [], {}, [])
        nodes = [n for n in part.reuse.holders if self.is_running(n) and n not in lost_holders]
        incarnations = {node: self.workers[node].incarnation for node in nodes}
        for extent in self.base:
            overlaps = (min(b, extent.stop) - max(a, extent.start) for a, b in part.reuse.ranges)
            row_count = sum(count for count in overlaps if count > 0)
            holders = {
                n: each for n, each in incarnations.items() if (extent, n, each) in self.links
            }
            if row_count and holders:
                adoption.extents.append((row_count, holders))
                if part.node not in holders:
                    adoption.holder_incarnations.update({n: str(holders[n]) for n in holders})
        for delegation in part.delegations:
            node, start, stop, _ = astuple(delegation)
            if node not in lost_holders and self._receive_on_delegate(delegation):
                adoption.extents.append((stop - start, {node: self.workers[node].incarnation}))
                adoption.holder_incarnations[node] = str(self.workers[node].incarnation)
                adoption.delegations.append(delegation)
        return adoption

    def _receive_on_delegate(self, delegation):
        (node, start, stop, _), intent_id = astuple(delegation), self.catalog.record.intent_id
        worker, key = self.workers[node], (intent_id, delegation.build_part(intent_id).id)
        if self.is_running(node) and self._can_send() and key not in worker.stored_bytes:
            with suppress(ShardwireError):
                worker.allocate_bytes(*key, (stop - start) * ROW_BYTES)
        return self.is_running(node) and key in worker.stored_bytes

    def _get_adoption(self, part_id):
        return self.adoptions.get(part_id, Adoption(-1, [], {}, []))

    def _list_adopted_extents(self, record):
        return [extent for part in record.parts for extent in self._get_adoption(part.id).extents]

    def _count_rows(self, part, fence):
        row_count = super()._count_rows(part, fence) + self._get_adoption(part.id).count_rows()
        return min(row_count, part.stop - part.start)

    def _poll_part(self, part, request, seconds):
        worker, adoption = self.workers[part.node], self._get_adoption(part.id)
        worker.check_fence(request.fence)
        if part.reuse and isinstance(request, ReceiveRequest):
            is_stale = not request.lost_holders.isdisjoint(adoption.holder_incarnations)
            if is_stale or adoption.process != worker.process:
                adoption = self.adoptions[part.id] = self._adopt_links(part, request.lost_holders)
        if (status := super()._poll_part(part, request, seconds)) is None:
            return None
        if status.shard:
            received_bytes = worker.stored_bytes[request.fence.intent_id, part.id]
            self._received_bytes.setdefault((part.id, worker.incarnation), received_bytes)
            manifest_id = f"{status.shard.manifest_id}{sorted(adoption.holder_incarnations)}"
            status = replace(status, shard=replace(status.shard, manifest_id=manifest_id))
        if part.reuse:
            worker.progress_times.setdefault(part.id, self.now)
        return replace(
            status,
            own_row_count=part.stop - part.start - adoption.count_rows(),
            delegations=tuple(adoption.delegations),
            holder_incarnations=adoption.holder_incarnations,
        )

    def _copy_shard(self, request):
        shard = request.shard
        adoption = self._get_adoption(part_id := shard.manifest_id.partition("/")[0])
        for _, holders in adoption.extents:
            if all(self.workers[node].incarnation != each for node, each in holders.items()):
                raise DataUnavailableError("an extent has no copy")
        missing_bytes = shard.stored_bytes - adoption.count_rows(self.replicas) * ROW_BYTES
        for part in self.catalog.record.parts:
            if part.id == part_id and part.reuse:
                # Copies that a fault has destroyed go to any node with room, which is not modelled.
                missing_bytes = min(missing_bytes, part.copy_bytes)
        request = replace(request, shard=replace(shard, stored_bytes=missing_bytes))
        copied = super()._copy_shard(request)
        return copied and replace(copied, stored_bytes=shard.stored_bytes)

    def _check_confirmation(self, state, command):
        super()._check_confirmation(state, command)
        if command.schema is None or state.record.revision != self.catalog.record.revision:
            return
        for _, holders in self._list_adopted_extents(state.record):
            assert any(
                self.workers[node].incarnation == incarnation
                or self.workers[node].wipe_time > state.ready_time - _DETECTION_SECONDS
                for node, incarnation in holders.items()
            ), "rows without a holder were committed"
