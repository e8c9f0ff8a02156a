import pytest

from shardwire import ClientCredentials, InvalidRequestError
from shardwire.client.profiles import Profile, load_profile, save_profile

PROFILE = Profile(("127.0.0.1:1",), ClientCredentials("lab", "certificate", "token"))


@pytest.fixture
def path(tmp_path):
    return save_profile(tmp_path / "lab.toml", PROFILE)


def test_profile_with_a_byte_order_mark_and_crlf_loads(path):
    path.write_text(path.read_text(), encoding="utf-8-sig", newline="\r\n")
    assert load_profile(path) == PROFILE


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [("tls =", "tsl =", "unknown key 'tsl'"), ('"lab"', '""', "invalid cluster name")],
)
def test_invalid_credentials_section_names_the_file_and_the_cause(path, old, new, message):
    path.write_text(path.read_text().replace(old, new))
    with pytest.raises(InvalidRequestError, match=f"lab.toml: {message}"):
        load_profile(path)
