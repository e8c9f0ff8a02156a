"""Profiles: TOML files with a cluster's addresses and a user's credentials."""

import os
from pathlib import Path

from msgspec import Struct

from shardwire.errors import InvalidRequestError
from shardwire.limits import suggest_name, validate_name
from shardwire.rpc.credentials import ClientCredentials
from shardwire.system.toml_files import load_toml, save_toml

PROFILE_VARIABLE = "SHARDWIRE_PROFILE"
DEFAULT_PROFILE = "default"


class Profile(Struct, frozen=True):
    # "host:control_port" of some or all of the cluster's nodes.
    addresses: tuple[str, ...]
    credentials: ClientCredentials

    def __post_init__(self) -> None:
        validate_name("cluster", self.credentials.cluster)


def get_profile_directory() -> Path:
    config_home = os.environ.get("XDG_CONFIG_HOME") or Path.home() / ".config"
    return Path(config_home, "shardwire", "profiles")


def list_profiles() -> list[str]:
    return sorted(path.stem for path in get_profile_directory().glob("*.toml"))


def get_profile_path(profile: str | Path) -> Path:
    """Resolve a profile name, or return a path (with a slash or a .toml suffix) unchanged."""
    if isinstance(profile, Path) or os.sep in profile or profile.endswith(".toml"):
        return Path(profile)
    validate_name("profile", profile)
    return get_profile_directory() / f"{profile}.toml"


def save_profile(profile: str | Path, contents: Profile) -> Path:
    """Write `contents` with mode 0600 under a profile name or path, and return the path."""
    path = get_profile_path(profile)
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    save_toml(path, contents)
    return path


def load_profile(profile: str | Path | None = None) -> Profile:
    return load_toml(find_profile(profile), Profile)


def find_profile(profile: str | Path | None = None) -> Path:
    """Find `profile`, else $SHARDWIRE_PROFILE, else the only profile, else "default"."""
    names = list_profiles()
    fallback = names[0] if len(names) == 1 else DEFAULT_PROFILE
    profile = profile or os.environ.get(PROFILE_VARIABLE) or fallback
    path = get_profile_path(profile)
    if not path.exists():
        raise InvalidRequestError(
            f"profile {str(profile)!r} does not exist at {path}: pass a profile or set "
            f"{PROFILE_VARIABLE} (saved profiles: {names}){suggest_name(str(profile), names)}"
        )
    return path
