"""Checkpoints: copies of the catalog in a node's state directory, beside its commit log."""

import asyncio
from pathlib import Path

from msgspec import Struct

from shardwire.catalog.backend import INTERNAL_PREFIX, Entry, KeyRange
from shardwire.catalog.catalog import Catalog
from shardwire.catalog.serialization import decode_record, encode_record
from shardwire.catalog.state_files import save_state_file, try_load_state_file
from shardwire.errors import CatalogUnavailableError

_PUBLICATION_KEY = INTERNAL_PREFIX + "checkpoint"


class CatalogCheckpoint(Struct, frozen=True):
    """Reflects every transaction up to `revision`, and possibly parts of later ones."""

    revision: int = 0
    entries: tuple[Entry, ...] = ()


async def save_checkpoint(catalog: Catalog) -> int:
    """Copy the catalog to this node, and return the checkpoint's revision."""
    revision = await catalog.get_revision()
    entries = [
        entry
        async for entry in catalog.scan_prefix("")
        if not entry.key.startswith(INTERNAL_PREFIX)
    ]
    if revision < catalog.identity.revision_offset:
        raise CatalogUnavailableError("the catalog was recovered during the checkpoint")
    checkpoint = CatalogCheckpoint(revision, tuple(entries))
    await asyncio.to_thread(save_state_file, _get_checkpoint_path(catalog), checkpoint)
    return revision


async def load_checkpoint(catalog: Catalog) -> CatalogCheckpoint:
    path = _get_checkpoint_path(catalog)
    return (
        await asyncio.to_thread(try_load_state_file, path, CatalogCheckpoint) or CatalogCheckpoint()
    )


async def publish_checkpoint(catalog: Catalog, revision: int) -> None:
    """Allow every node to truncate its commit log up to `revision`."""
    await catalog.transact({}, {_PUBLICATION_KEY: encode_record(revision)})


async def load_coverage(catalog: Catalog) -> tuple[int, int]:
    """Return the current revision, and the revision that the published checkpoint covers."""
    snapshot = await catalog.read([KeyRange(_PUBLICATION_KEY)])
    if not snapshot.ranges[0]:
        return snapshot.revision, 0
    entry = snapshot.ranges[0][0]
    revision = decode_record(entry.value, int)
    # The publication itself needs no checkpoint, or an idle cluster would never stop writing.
    is_current = snapshot.revision == entry.revision == revision + 1
    return revision if is_current else snapshot.revision, revision


def _get_checkpoint_path(catalog: Catalog) -> Path:
    return catalog.commit_log.directory / "checkpoint"
