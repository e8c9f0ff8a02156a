import pytest

from shardwire.config import load_config, save_config
from shardwire.errors import InvalidRequestError
from shardwire.security.credentials import ClusterAuthority
from tests.rpc.servers import build_config


@pytest.fixture
def config(tmp_path):
    own, peer = (ClusterAuthority.create(name, tmp_path / name) for name in ("mother", "lab"))
    return build_config(own, [peer])


def test_configuration_round_trips(config, tmp_path):
    save_config(config, tmp_path / "node.toml")
    assert load_config(tmp_path / "node.toml") == config


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("memory_bytes", "memory_byte", "unknown key 'memory_byte'; did you mean 'memory_bytes'"),
        ("secret_file", "secrets_file", "did you mean 'secret_file'"),
        ("addresses", "adresses", "did you mean 'addresses'"),
        ("node = 0\n", "", "missing required field `node`"),
        ("node = 0", "node = ", "line 2"),
        ("node = 0", 'node = "zero"', r"Expected `int`, got `str` - at `\$.node`"),
        ("data_port = 1", "data_port = 70000", "data_port"),
        ("127.0.0.1:1", "127.0.0.1", "expected 'host:port'"),
        ('cluster = "lab"', 'cluster = "mother"', "distinct names"),
        ("sqlite_path =", "ca_file =", "exactly one of sqlite_path and etcd_endpoints"),
        ("sqlite_path =", 'etcd_endpoints = ["http://etcd"]\nca_file =', "needs https"),
    ],
)
def test_bad_configuration_names_the_file_and_the_cause(config, tmp_path, old, new, message):
    path = tmp_path / "node.toml"
    save_config(config, path)
    path.write_text(path.read_text().replace(old, new))
    with pytest.raises(InvalidRequestError, match=f"node.toml: .*{message}"):
        load_config(path)


def test_missing_configuration_names_the_file(tmp_path):
    with pytest.raises(InvalidRequestError, match=r"missing\.toml: No such file"):
        load_config(tmp_path / "missing.toml")
