"""Gives a writer's successor of a shard the holders that the shard's relocation has added."""

from msgspec.structs import replace

from shardwire.context import WorkerContext
from shardwire.maintenance.jobs import Lease
from shardwire.maintenance.messages import RebaseRequest
from shardwire.manifest.pages import build_pages
from shardwire.manifest.storage import load_manifest, save_manifest
from shardwire.manifest.table import Manifest
from shardwire.model.metadata import Shard


def rebase_shard(context: WorkerContext, request: RebaseRequest, lease: Lease) -> Shard:
    shard, owner = request.shard, request.shard.node
    manifest = original = load_manifest(context, shard)
    for old, new in request.relocations:
        manifests = load_manifest(context, old), load_manifest(context, new)
        if (rebased := rebase_manifest(manifest, *manifests)) is not manifest:
            manifest, owner = rebased, new.node
    if manifest is original:
        return shard
    replaced_id = shard.manifest_id if request.is_in_place else None
    saved = save_manifest(
        context, request.intent_id, owner, manifest, request.replicas, replaced_id=replaced_id
    )
    return replace(saved, bounds=shard.bounds)


def rebase_manifest(current: Manifest, old: Manifest, new: Manifest) -> Manifest:
    """`old` and `new` differ only in holders. Returns `current` itself if none of those apply.

    Only the pages that the writer changed are decoded.
    """
    new_pages = {(page.ids[0], len(page)): page for page in new.pages}
    relocated_pages = {page.id: new_pages.get((page.ids[0], len(page))) for page in old.pages}
    indices = dict(zip(old.ids.tolist(), range(len(old)), strict=True))
    pages = []
    for page in current.pages:
        if (relocated := relocated_pages.get(page.id)) is not None:
            pages.append(relocated)
            continue
        extents = page.list_extents()
        for position, extent in enumerate(extents):
            index = indices.get(extent.id)
            if index is not None and old.get_holders(index) == extent.holders:
                extents[position] = replace(extent, holders=new.get_holders(index))
        pages += build_pages(extents)
    if [page.id for page in pages] == [page.id for page in current.pages]:
        return current
    return Manifest(pages, new.base_id)
