"""CSV keys and type options. Each `control` omits the trigger."""
# ruff: noqa: F811

import subprocess
from datetime import date, time

import pandas as pd
import pytest

from tests.files.test_connectors import (
    client,  # noqa: F401
    name,  # noqa: F401
    platform,  # noqa: F401
    with_control,
)
from tests.files.test_range_labels import COMMAND, run_command


@with_control
def test_pandas_keys_file_may_have_null(client, name, tmp_path, has_trigger):
    """UL9. In a file with one column, pandas writes null as two quotes."""
    client.write(name, {"id": [1, 2, 3]})
    path = tmp_path / "keys.csv"
    pd.DataFrame({"id": [1.0, None if has_trigger else 9.0]}).to_csv(path, index=False)

    assert run_command("export", name, "-", "--keys", path).split() == ['"id"', "1"]


@with_control
def test_load_refuses_unknown_time_zone(client, name, tmp_path, has_trigger):
    """UL10."""
    path = tmp_path / "times.csv"
    path.write_text("t\n2026-01-01 00:00:00Z\n")
    zone = "Europe/Berlim" if has_trigger else "Europe/Berlin"
    command = [*COMMAND, "load", name, path, "--type", f"t=timestamp[s, tz={zone}]"]

    result = subprocess.run(command, capture_output=True, timeout=60, check=False)

    assert result.returncode == (2 if has_trigger else 0)


@pytest.mark.parametrize("key", [True, time(1), date(2026, 1, 1), 1.5])
def test_keys_of_any_type_may_have_a_quoted_null(client, name, tmp_path, key):
    client.write(name, {"id": [key, None]})
    pd.DataFrame({"id": [key, None]}).to_csv(path := tmp_path / "keys.csv", index=False)
    assert len(run_command("export", name, "-", "--keys", path).split()) == 2
