import pytest


@pytest.fixture(scope="module")
def fork_from_template():
    """These tests cover the platform's own start-up, so each starts a new interpreter."""
