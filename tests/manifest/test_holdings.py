"""What a node loads of a manifest that other nodes store."""

from types import SimpleNamespace
from unittest.mock import Mock, patch
from weakref import WeakValueDictionary

import numpy as np
import pytest

from shardwire.errors import CorruptDataError, DataUnavailableError
from shardwire.manifest import holdings
from shardwire.manifest.bounds import BOUND_DTYPE
from shardwire.manifest.table import build_manifest
from shardwire.model.metadata import Extent, generate_id

NODE, NODE_COUNT = 5, 64


def generate_extents(count):
    random = np.random.default_rng(count)
    return [
        Extent(
            generate_id(),
            index % 7 + 1,
            8,
            4,
            tuple(random.choice(NODE_COUNT, 2, replace=False).tolist()),
            random.bytes(11 * BOUND_DTYPE.itemsize),
            (("origin", 0, index),) * (index % 2),
            provenance=b"spans" * (index % 3),
        )
        for index in range(count)
    ]


class RemoteHolder:
    """Node 0, which serves its manifests to NODE."""

    def __init__(self):
        self.manifests, self.sent_bytes, self.is_corrupt = {}, 0, False
        self.context = Mock(config=Mock(node=NODE), rpc=Mock(call=self.call_endpoint))
        server = Mock()
        holdings.register_holdings_endpoint(server)
        self.handle_request = server.server.register.call_args.args[1]

    def get_manifest(self, context, manifest_id):
        if context is self.context:
            raise DataUnavailableError("absent")
        return self.manifests[manifest_id]

    def call_endpoint(self, address, endpoint, request, timeout):
        call = SimpleNamespace()
        reply = self.handle_request(request, call)
        (payload,) = call.reply_payload
        self.sent_bytes += len(payload)
        return reply, payload[:-1] if self.is_corrupt else payload

    def load_holdings(self, manifest):
        self.manifests[manifest_id := generate_id()], self.sent_bytes = manifest, 0
        return holdings.load_holdings(self.context, manifest.describe_shard(0, manifest_id, (0,)))


@pytest.fixture
def holder():
    holder = RemoteHolder()
    with (
        patch.object(holdings, "load_local_manifest", holder.get_manifest),
        patch.object(holdings, "_held_pages", WeakValueDictionary()),
    ):
        yield holder


def assert_matches_manifest(held, manifest):
    indices = [index for index, extent in enumerate(manifest) if NODE in extent.holders]
    assert held.indices.tolist() == indices
    assert held.first_rows.tolist() == manifest.row_offsets[indices].tolist()
    assert list(held.extents) == [manifest[index] for index in indices]


def test_node_receives_only_its_extents_and_then_only_the_changed_pages(holder):
    manifest = build_manifest(generate_extents(12_000))
    held = holder.load_holdings(manifest)
    first_bytes = holder.sent_bytes
    assert_matches_manifest(held, manifest)
    assert first_bytes < 1.3 * 2 / NODE_COUNT * sum(len(page.data) for page in manifest.pages)

    # The removal shifts the index and the first row of every later extent.
    edited = build_manifest(manifest.replace_extents({3: ()}), generate_extents(100))
    assert_matches_manifest(holder.load_holdings(edited), edited)
    assert holder.sent_bytes < first_bytes / 8


def test_manifest_holder_selects_the_same_extents(holder):
    manifest = build_manifest(generate_extents(2000))
    assert_matches_manifest(holdings.select_holdings(manifest, NODE), manifest)


def test_payload_that_is_corrupted_in_transit_is_refused(holder):
    holder.is_corrupt = True
    with pytest.raises((CorruptDataError, DataUnavailableError), match="checksum"):
        holder.load_holdings(build_manifest(generate_extents(500)))
