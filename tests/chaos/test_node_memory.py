"""The memory workload keeps its nodes within their bound, and the check reports one above it."""

import shardwire
from chaos import node_memory
from chaos.history import load_history
from chaos.memory import run_memory_workload


def test_one_round_without_faults_has_no_violation(tmp_path):
    assert run_memory_workload(1, 0, tmp_path, row_count=600_000, thread_count=1) == []


def test_each_node_above_its_bound_is_reported(tmp_path, monkeypatch):
    monkeypatch.setattr(node_memory, "compute_memory_bound", lambda budget_bytes: 10**6)
    with (
        shardwire.LocalPlatform({"source": 1, "destination": 1}) as platform,
        node_memory.check_node_memory(platform, tmp_path),
    ):
        pass

    assert [violation.promise for violation in load_history(tmp_path).violations] == ["P4", "P4"]
