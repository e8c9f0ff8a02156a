"""Keeps a node out of its cluster while most running nodes have another release.

The running nodes are asked, because after an upgrade the catalog describes the stopped ones. A
silent node may be running too, so it counts for the release that the cluster last admitted.
"""

import asyncio
import logging
import random
from collections import Counter
from contextlib import suppress

from msgspec.structs import replace

from shardwire.catalog import Transaction, decode_record, encode_record
from shardwire.catalog.backend import KeyRange
from shardwire.catalog.catalog import CatalogState
from shardwire.cluster.members import Member
from shardwire.cluster.messages import GET_RELEASE, Release
from shardwire.cluster.release import OWN_RELEASE as OWN_RELEASE
from shardwire.context import ControlContext
from shardwire.errors import (
    CatalogUnavailableError,
    NodeUnreachableError,
    OutcomeUnknownError,
    ShardwireError,
    VersionMismatchError,
)
from shardwire.rpc.endpoint import Empty

logger = logging.getLogger(__name__)

OTHER_PROTOCOL = Release("(another protocol version)")
_RELEASE_KEY = "release"
_SAMPLE_SIZE = 6
_TIMEOUT_SECONDS = 0.5


def get_own_release(context: ControlContext) -> Release:
    return replace(OWN_RELEASE, secret_id=context.signer.secret_id)


async def _fetch_release(context: ControlContext, member: Member) -> Release | None:
    try:
        return await context.rpc.call_control(
            member.address, GET_RELEASE, Empty(), timeout=_TIMEOUT_SECONDS
        )
    except ShardwireError as error:
        return OTHER_PROTOCOL if is_version_mismatch(error) else None


async def elect_release(context: ControlContext, recorded: Release | None) -> Release:
    """Return the most common release among a sample of the running nodes and this one.

    Replacing the `recorded` release takes a vote of all nodes.
    """
    others = [m for m in context.membership.list_members() if m.node != context.config.node]
    if recorded in (None, get_own_release(context)):
        others = random.sample(others, min(len(others), _SAMPLE_SIZE))
    answers = await asyncio.gather(*(_fetch_release(context, member) for member in others))
    silent_votes = Counter[Release]()
    if recorded is not None:
        pairs = zip(others, answers, strict=True)
        # While a member may serve with `recorded`, the nodes that it reported as dead count too.
        if any(member.is_alive and answer in (recorded, None) for member, answer in pairs):
            silent_votes[recorded] = answers.count(None)
    return _select_release(context, Counter(filter(None, answers)), silent_votes, recorded)


def _select_release(
    context: ControlContext,
    other_votes: Counter[Release],
    silent_votes: Counter[Release],
    recorded: Release | None,
) -> Release:
    """The later release wins a tie. Among secrets, the answering nodes decide, then `recorded`."""
    votes = other_votes + Counter([get_own_release(context)])
    counts = votes + silent_votes

    def get_rank(key: Release) -> tuple[int, Release, int, bool, Release]:
        return counts[key], replace(key, secret_id=""), votes[key], key == recorded, key

    return max(counts, key=get_rank)


async def elect_running_release(context: ControlContext) -> tuple[Release, list[Member]]:
    """Return the most common release among all nodes that answer, and the members that do not."""
    others = [m for m in context.membership.list_members() if m.node != context.config.node]
    answers = await asyncio.gather(*(_fetch_release(context, member) for member in others))
    votes, recorded = Counter(filter(None, answers)), await _load_recorded_release(context)
    silent = [member for member, answer in zip(others, answers, strict=True) if answer is None]
    return _select_release(context, votes, Counter(), recorded), silent


async def list_silent_voters(context: ControlContext) -> list[int]:
    """Return the silent nodes that keep this node out, or raise if the running ones do."""
    if (refusal := context.server.refusal) is None:
        return []
    release, silent_members = await elect_running_release(context)
    if release != get_own_release(context):
        raise NodeUnreachableError(refusal)
    return [member.node for member in silent_members]


def encode_release(release: Release) -> dict[str, bytes]:
    """Return the record that makes the silent nodes count for `release`."""
    return {_RELEASE_KEY: encode_record(release)}


def is_version_mismatch(error: ShardwireError) -> bool:
    return isinstance(error.__cause__ or error, VersionMismatchError)


async def check_release(context: ControlContext) -> bool:
    """Return whether this node may join. Otherwise it refuses users, who then try another node."""
    recorded = await _load_recorded_release(context)
    release, refusal = await elect_release(context, recorded), None
    if release != get_own_release(context):
        refusal = (
            f"node {context.config.node} of cluster {context.config.cluster!r} runs "
            f"{get_own_release(context)}, but most nodes run {release}: "
            "install the same release and secret_file on every node. "
            "If those nodes are lost, run `shardwire recover --force`"
        )
        if refusal != context.server.refusal:
            logger.error("%s", refusal)
    context.server.refusal = refusal
    context.membership.set_admitted(refusal is None)
    if (
        refusal is None
        and recorded != get_own_release(context)
        and context.catalog.state is CatalogState.CONFIRMED
    ):
        with suppress(CatalogUnavailableError, OutcomeUnknownError):
            # A node is admitted before it registers.
            puts = encode_release(get_own_release(context))
            await context.catalog.commit(Transaction(puts=puts, allows_unlisted=True))
    return refusal is None


async def _load_recorded_release(context: ControlContext) -> Release | None:
    """Read the backend directly, because silent nodes also keep the catalog unconfirmed."""
    with suppress(CatalogUnavailableError):
        for entry in (await context.catalog.backend.read([KeyRange(_RELEASE_KEY)])).ranges[0]:
            return decode_record(entry.value, Release)
    return None
