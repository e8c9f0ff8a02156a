"""Detects an epoch to which release 0.5.0 or earlier has written two histories.

A node of those releases could accept an old copy of the catalog. Release 0.5.0 then wrote a marker
with the accepted revision, and a node that found its commits missing wrote the fork revision.
"""

from collections import defaultdict
from collections.abc import Sequence

from shardwire.arrays.records import ARRAY_PREFIX
from shardwire.catalog import decode_record
from shardwire.catalog.backend import Backend, KeyRange
from shardwire.catalog.checkpoint_file import CatalogCheckpoint
from shardwire.catalog.commit_log import Proposal
from shardwire.catalog.identity import MEMBER_PREFIX, Identity
from shardwire.security.replication import PRINCIPAL_PREFIX

MARKER_PREFIX = "history-markers/"
# An old copy may lack a reader's commits without being refused, so only these prove anything.
_FENCED_PREFIXES = (ARRAY_PREFIX, MEMBER_PREFIX, PRINCIPAL_PREFIX)


def select_markers(checkpoint: CatalogCheckpoint) -> CatalogCheckpoint:
    entries = (entry for entry in checkpoint.entries if entry.key.startswith(MARKER_PREFIX))
    return CatalogCheckpoint(checkpoint.revision, tuple(entries))


async def load_fork_revision(backend: Backend, identity: Identity) -> int | None:
    (entries,) = (await backend.read([KeyRange(f"{identity.epoch_key}/fork")])).ranges
    return decode_record(entries[0].value, int) if entries else None


def find_shared_revision(
    checkpoints: Sequence[CatalogCheckpoint],
    commits: Sequence[Proposal],
    revision_offset: int,
    has_silent_nodes: bool,
) -> tuple[int | None, int | None]:
    """Return the last revisions that two histories share: if proven, and if merely possible.

    A marker proves a second history if a checkpoint or a commit of its revision lacks it. A silent
    node may have that proof for any marker.
    """
    commit_ids = defaultdict[int, set[str]](set)
    markers = {
        (entry.key, entry.value, entry.revision)
        for checkpoint in checkpoints
        for entry in select_markers(checkpoint).entries
    }
    logged_keys = defaultdict[int, list[set[str]]](list)
    for commit in commits:
        if commit.revision and commit.revision > revision_offset:
            keys = {key for key in commit.puts if key.startswith(MARKER_PREFIX)}
            markers.update((key, commit.puts[key], commit.revision) for key in keys)
            logged_keys[commit.revision].append(keys)
            if any(key.startswith(_FENCED_PREFIXES) for key in (*commit.puts, *commit.deletes)):
                commit_ids[commit.revision].add(commit.id)
    listings = [
        (each.revision, {entry.key for entry in select_markers(each).entries})
        for each in checkpoints
    ]
    proven, possible = [], []
    for key, value, revision in markers:
        if (shared_revision := decode_record(value, int)) >= revision_offset:
            possible.append(shared_revision)
            covering = [keys for covered, keys in listings if covered >= revision]
            if any(key not in keys for keys in (*covering, *logged_keys[revision])):
                proven.append(shared_revision)
    if not proven and any(len(ids) > 1 for ids in commit_ids.values()):
        # Within one history, each revision is one transaction.
        proven.append(revision_offset)
    return min(proven, default=None), min(possible, default=None) if has_silent_nodes else None
