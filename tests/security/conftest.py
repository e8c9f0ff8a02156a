from contextlib import ExitStack, closing
from dataclasses import replace

import pytest

import shardwire
from tests.security.endpoints import NodeCaller


@pytest.fixture(scope="module")
def platform():
    """These tests change grants, so they do not use the shared platform."""
    clusters = {"mother": 2, "lab": 1, "ungranted": 1}
    with shardwire.LocalPlatform(clusters, preload=["tests.security.registrations"]) as platform:
        platform.connect("mother").revoke_access("read", "*", cluster="ungranted")
        yield platform


@pytest.fixture(scope="module")
def get_credentials(platform):
    return lambda token: replace(platform.get_credentials("mother"), token=token)


@pytest.fixture(scope="module")
def open_caller(platform):
    node = platform.get_node("mother", 0)
    with ExitStack() as resources:
        yield lambda credentials: resources.enter_context(closing(NodeCaller(node, credentials)))
