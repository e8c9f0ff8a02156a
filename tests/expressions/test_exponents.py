"""Operators directly after a number with an exponent."""

import pytest

from tests.support.cases import with_control

pytestmark = pytest.mark.clusters(lab=3)


@with_control
def test_sign_after_exponent_is_an_operator(client, array_name, has_trigger):
    """UL5."""
    client.write(array_name, {"x": [999_998, 999_999]})
    where = "x < 1e6-1" if has_trigger else "x < 1e6 - 1"

    assert client.read(array_name, where=where).read_all()["x"].to_pylist() == [999_998]


def test_text_that_resembles_an_exponent_is_unchanged(client, array_name):
    client.write(array_name, {"1e6-1": ["1e6-1"]})
    where = """"1e6-1" = '1e6-1' AND 1e3-1e2+1.5E1-1e-1+1e-1 > 914 /* 1e6-1 */"""
    assert client.read(array_name, where=where).read_all().num_rows == 1
