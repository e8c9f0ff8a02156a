"""Operators directly after a number with an exponent."""
# ruff: noqa: F811

from tests.files.test_connectors import (
    client,  # noqa: F401
    name,  # noqa: F401
    platform,  # noqa: F401
    with_control,
)


@with_control
def test_sign_after_exponent_is_an_operator(client, name, has_trigger):
    """UL5."""
    client.write(name, {"x": [999_998, 999_999]})
    where = "x < 1e6-1" if has_trigger else "x < 1e6 - 1"

    assert client.read(name, where=where).read_all()["x"].to_pylist() == [999_998]


def test_text_that_resembles_an_exponent_is_unchanged(client, name):
    client.write(name, {"1e6-1": ["1e6-1"]})
    where = """"1e6-1" = '1e6-1' AND 1e3-1e2+1.5E1-1e-1+1e-1 > 914 /* 1e6-1 */"""
    assert client.read(name, where=where).read_all().num_rows == 1
