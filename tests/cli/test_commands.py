import json
import os
import signal
import subprocess
import sys
import time
from importlib.metadata import version

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

import shardwire
from shardwire.cli.main import main
from shardwire.client.profiles import get_profile_directory
from shardwire.sample_data import generate_events

EVENTS = pa.table(generate_events(3, 0, 20_000))
ALARMS = EVENTS.filter(pc.field("is_alarm"))
COMMAND = [sys.executable, "-m", "shardwire"]


@pytest.fixture
def run_command(platform, capsys):
    def run_on_cluster(cluster, *arguments, expected_code=0):
        code = main([*map(str, arguments), "-p", str(platform.get_profile_path(cluster))])
        output = capsys.readouterr()
        assert code == expected_code, output.err
        text = output.err if code else output.out
        return json.loads(text) if "--json" in arguments else text

    return run_on_cluster


@pytest.fixture
def events(mother, array_name):
    mother.write(array_name, EVENTS)
    return array_name


def run_process(*arguments):
    return subprocess.run([*COMMAND, *arguments], capture_output=True, text=True, timeout=240)


def test_load_describe_query_export_and_drop(run_command, array_name, tmp_path):
    paths = [tmp_path / "first.parquet", tmp_path / "second.parquet"]
    pq.write_table(EVENTS[:5000], paths[0])
    pq.write_table(EVENTS[5000:], paths[1])
    assert "20,000 rows" in run_command("mother", "load", array_name, *paths)
    assert array_name in run_command("mother", "ls").split()
    assert run_command("mother", "describe", array_name, "--json")["shards"][-1]["stop"] == 20_000
    sql = f"SELECT count(*) AS total FROM {array_name} WHERE is_alarm"
    assert run_command("mother", "query", sql, "--json") == [{"total": len(ALARMS)}]
    assert run_command("mother", "query", sql).split() == ["total", str(len(ALARMS))]

    run_command("mother", "export", array_name, paths[0], "--where", "is_alarm")
    assert pq.read_table(paths[0]) == ALARMS
    run_command("mother", "drop", array_name)
    assert array_name not in run_command("mother", "ls", "--json")


def test_describe_shows_the_stored_size_and_replicas(run_command, mother, events):
    result = run_command("mother", "describe", events, "--json")
    assert (result["stored_bytes"], result["replicas"]) == (mother.describe(events).stored_bytes, 2)
    assert "stored per copy" in run_command("mother", "describe", events)


def test_load_warns_about_csv_options_for_parquet(run_command, array_name, tmp_path, caplog):
    path = tmp_path / "events.parquet"
    pq.write_table(EVENTS[:10], path)
    arguments = ("load", array_name, path, "--mode", "replace")
    run_command("mother", *arguments)
    assert "CSV options" not in caplog.text
    run_command("mother", *arguments, "--type", "value=string")
    assert "CSV options do not apply" in caplog.text


def test_cancelling_an_unknown_pin_fails(run_command):
    assert "PIN column" in run_command("mother", "outbound", "cancel", "absent", expected_code=2)


def test_version_option_prints_the_installed_release():
    assert run_process("--version").stdout == f"shardwire {version('shardwire')}\n"


def test_load_that_fails_midway_creates_no_array(run_command, mother, array_name, tmp_path):
    paths = [tmp_path / "valid.parquet", tmp_path / "truncated.csv"]
    pq.write_table(EVENTS, paths[0])
    paths[1].write_text("a,b\n1\n")
    assert "truncated.csv" in run_command("mother", "load", array_name, *paths, expected_code=2)
    assert array_name not in mother.list_arrays()


def test_export_to_a_closed_pipe_exits_silently(platform, events):
    command = [*COMMAND, "export", events, "-", "-p", platform.get_profile_path("mother")]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        assert process.stdout.readline().startswith(b'"event_id","event_time"')
        process.stdout.close()
        assert process.stderr.read() == b""
    assert process.returncode == 141


def test_dry_run_then_pull(run_command, lab, events):
    arguments = ("pull", "mother", events, "--where", "is_alarm", "--partition", "1,0,1")
    assert f"{len(ALARMS):,} rows" in run_command("lab", *arguments, "--dry-run")
    assert events not in lab.list_arrays()

    transfer_id = run_command("lab", *arguments, "--no-wait").strip()
    assert run_command("lab", "wait", transfer_id, "--json")["state"] == "committed"
    assert lab.read(events).read_all() == ALARMS
    assert transfer_id in run_command("lab", "transfers")
    assert "already committed" in run_command("lab", "cancel", transfer_id, expected_code=1)


def test_refresh_applies_a_new_filter(run_command, lab, events):
    run_command("lab", "pull", "mother", events, "--name", "refreshed", "--where", "event_id < 90")
    output = run_command("lab", "refresh", "refreshed", "--where", "event_id < 100")
    assert "100 rows (90 reused)" in output
    assert lab.read("refreshed").read_all()["event_id"].to_pylist() == list(range(100))
    lab.drop("refreshed")


def test_interrupted_pull_continues_and_can_be_cancelled(run_command, platform, lab, array_name):
    # Other tests pull in the opposite direction, so this limit does not affect them.
    lab.write(array_name, generate_events(0, 0, 1_000_000))
    run_command("lab", "outbound", "limit", "mother", "--node-mbit", "2")
    command = [*COMMAND, "pull", "lab", array_name, "-p", platform.get_profile_path("mother")]
    try:
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
            while not (pins := [pin for pin in lab.list_outbound() if pin.array == array_name]):
                assert process.poll() is None, process.stderr.read()
                time.sleep(0.02)
            process.send_signal(signal.SIGINT)
            message = process.stderr.read()
        transfer_id = pins[0].transfer_id
        assert process.returncode == 130
        assert f"shardwire wait {transfer_id} -p" in message
        assert f"shardwire cancel {transfer_id} -p" in message
        assert transfer_id in run_command("lab", "outbound", "list")
        assert run_command("mother", "cancel", transfer_id, "--json")["state"] == "cancelled"
    finally:
        run_command("lab", "outbound", "limit", "mother", "--clear")
        lab.drop(array_name)


def test_status_lists_every_node(run_command):
    assert "3 of 3 nodes alive" in run_command("lab", "status")
    assert [node["node"] for node in run_command("lab", "status", "--json")["nodes"]] == [0, 1, 2]


def test_errors_have_distinct_exit_codes(run_command, events):
    error = run_command("mother", "describe", "absent", "--json", expected_code=3)
    assert error["error"] == "ArrayNotFoundError"
    arguments = ("pull", "mother", events)
    assert "channel" in run_command("lab", *arguments, "--where", "chanel > 1", expected_code=2)
    run_command("lab", *arguments)
    assert events in run_command("lab", *arguments, expected_code=4)


def test_ls_imports_no_large_library(platform):
    profile = platform.get_profile_path("lab")
    environment = {**os.environ, "PYTHONPROFILEIMPORTTIME": "1"}
    result = subprocess.run(
        [*COMMAND, "ls", "-p", profile], env=environment, capture_output=True, text=True, check=True
    )
    modules = {line.rpartition("|")[2].strip() for line in result.stderr.splitlines()}
    assert "shardwire" in modules
    assert modules & {"pyarrow", "numpy", "numba", "aiohttp", "sqlglot", "duckdb"} == set()


def test_up_and_down(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path))
    try:
        result = run_process("up", "lab=2", "--node-memory", "256MiB")
        assert result.returncode == 0, result.stderr
        platform_profile = (get_profile_directory() / "lab.toml").resolve()
        assert "already running" in run_process("up").stderr
        nodes = json.loads(run_process("status", "--json").stdout)["nodes"]
        assert [node["budget_bytes"] for node in nodes] == [256 << 20] * 2
    finally:
        result = run_process("down")
    assert "Stopped" in result.stdout
    assert not platform_profile.exists()
    assert not os.path.lexists(get_profile_directory() / "lab.toml")
    assert "No local platform" in run_process("down").stdout


def test_node_command_serves_from_its_configuration_file():
    with shardwire.LocalPlatform({"lab": 1}) as platform:
        client, node = platform.connect("lab"), platform.get_node("lab", 0)
        client.write("events", EVENTS)
        node.kill()
        command = [*COMMAND, "node", node.config_path]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
            try:
                assert any("node is ready" in line for line in process.stderr)
                assert client.read("events").read_all() == EVENTS
            finally:
                process.terminate()
                process.communicate()
        assert process.returncode == 0


def test_demo_verifies_its_slice(capsys):
    options = ["--source-nodes", "3", "--destination-nodes", "2", "--rows", "10000", "--json"]
    assert main(["demo", *options]) == 0
    result = json.loads(capsys.readouterr().out)
    assert result["transfer"]["state"] == "committed"
    assert len(result["query"]) == 5


def test_output_escapes_characters_that_the_locale_lacks(platform, lab, array_name, monkeypatch):
    lab.write(f"{array_name}_köln", {"id": [1]})
    monkeypatch.setenv("PYTHONIOENCODING", "ascii")
    output = run_process("ls", "-p", platform.get_profile_path("lab")).stdout
    assert rf"{array_name}_k\xf6ln" in output.split()
