"""Fixtures that all test packages share."""

import os
import uuid

import pytest

import shardwire


def pytest_configure(config):
    config.addinivalue_line("markers", "requires_root: creates network namespaces")
    config.addinivalue_line(
        "markers", "exclusive: saturates two cores, so scripts/test runs it alone"
    )


def pytest_collection_modifyitems(items):
    if os.geteuid() == 0:
        return
    for item in items:
        if item.get_closest_marker("requires_root"):
            item.add_marker(pytest.mark.skip(reason="network namespaces require root"))


@pytest.fixture(scope="session")
def platform():
    """A shared platform. A test that injects faults starts its own."""
    with shardwire.LocalPlatform({"mother": 5, "lab": 3}) as platform:
        yield platform


@pytest.fixture(scope="session")
def mother(platform):
    return platform.connect("mother")


@pytest.fixture(scope="session")
def lab(platform):
    return platform.connect("lab")


@pytest.fixture
def array_name():
    return f"array_{uuid.uuid4().hex[:12]}"
