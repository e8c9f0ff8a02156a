"""Packages import only packages of lower layers."""

import re
from pathlib import Path

import shardwire

ROOT = Path(shardwire.__file__).parent
LAYERS = [
    *("errors", "limits", "system", "concurrency"),
    *("model", "config", "context", "sample_data"),
    *("encoding", "expressions", "reordering"),
    *("store", "bulk", "rpc", "catalog", "cluster", "security"),
    *("manifest", "scan", "arrays", "maintenance"),
    *("transfer", "query", "backup", "management", "monitoring"),
    *("node", "client", "files", "dask", "polars"),
    *("local", "jobs", "cli", "__init__", "__main__"),
]
# A write replaces the copies that were lost while it was staged.
EXCEPTIONS = {("arrays/assembly.py", "maintenance")}


def test_imports_point_downward():
    upward_imports = set()
    for path in ROOT.rglob("*.py"):
        module = path.relative_to(ROOT)
        source = re.sub(r"if TYPE_CHECKING:\n(?:(?:    .*)?\n)*", "", path.read_text("utf-8"))
        layer = LAYERS.index(module.parts[0].removesuffix(".py"))
        names = re.findall(r"^ *(?:from|import) shardwire\.(\w+)", source, re.MULTILINE)
        upward_imports |= {(str(module), name) for name in names if LAYERS.index(name) > layer}

    assert upward_imports <= EXCEPTIONS
