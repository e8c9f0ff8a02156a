"""Keeps a node out of its cluster while most running nodes have another release.

The running nodes are asked, because after an upgrade the catalog describes the stopped ones.
"""

import asyncio
import importlib.metadata
import logging
import random
from collections import Counter

import shardwire
from shardwire.cluster.members import Member
from shardwire.cluster.messages import GET_RELEASE, Release
from shardwire.context import ControlContext
from shardwire.errors import InvalidRequestError, ShardwireError, VersionMismatchError
from shardwire.rpc.endpoint import Empty

logger = logging.getLogger(__name__)

OWN_RELEASE = Release(shardwire.__version__, importlib.metadata.version("tzdata"))
OTHER_PROTOCOL = Release("(another protocol version)")
_SAMPLE_SIZE = 6
_TIMEOUT_SECONDS = 0.5


async def elect_release(context: ControlContext) -> Release:
    """Return the most common release among a sample of the running nodes and this one."""

    async def fetch_release(member: Member) -> Release | None:
        try:
            return await context.rpc.call_control(
                member.address, GET_RELEASE, Empty(), timeout=_TIMEOUT_SECONDS
            )
        except InvalidRequestError:
            # The node lacks the endpoint.
            return Release()
        except ShardwireError as error:
            return OTHER_PROTOCOL if is_version_mismatch(error) else None

    others = [m for m in context.membership.list_members() if m.node != context.config.node]
    sample = random.sample(others, min(len(others), _SAMPLE_SIZE))
    counts = Counter(filter(None, await asyncio.gather(*map(fetch_release, sample))))
    counts[OWN_RELEASE] += 1
    return max(counts, key=lambda release: (counts[release], release))


def is_version_mismatch(error: ShardwireError) -> bool:
    return isinstance(error.__cause__ or error, VersionMismatchError)


async def check_release(context: ControlContext) -> bool:
    """Return whether this node may join. Otherwise it refuses users, who then try another node."""
    release, refusal = await elect_release(context), None
    if release != OWN_RELEASE:
        refusal = (
            f"node {context.config.node} of cluster {context.config.cluster!r} runs {OWN_RELEASE}, "
            f"but most nodes run {release}: install the same release on every node"
        )
        if refusal != context.server.refusal:
            logger.error("%s", refusal)
    context.server.refusal = refusal
    return refusal is None
