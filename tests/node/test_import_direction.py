"""Packages import only packages of lower layers."""

import re
from pathlib import Path

import shardwire

ROOT = Path(shardwire.__file__).parent
# Top-level modules that are not listed form the base, below all of these.
LAYERS = [
    *("planning", "schema", "encoding", "expressions", "reordering"),
    *("store", "bulk", "rpc", "catalog", "cluster", "security"),
    *("manifest", "scan", "arrays", "maintenance"),
    *("transfer", "query", "backup", "management", "monitoring"),
    *("node", "client", "files", "dask", "polars"),
    *("flight_gateway", "local", "jobs", "cli", "__init__", "__main__"),
]
# A write replaces the copies that were lost while it was staged.
EXCEPTIONS = {("arrays/assembly.py", "maintenance")}


def get_layer(name):
    return LAYERS.index(name) if name in LAYERS else -1


def test_imports_point_downward():
    upward_imports = set()
    for path in ROOT.rglob("*.py"):
        module = path.relative_to(ROOT)
        source = re.sub(r"if TYPE_CHECKING:\n(?:(?:    .*)?\n)*", "", path.read_text("utf-8"))
        layer = get_layer(module.parts[0].removesuffix(".py"))
        names = re.findall(r"^ *(?:from|import) shardwire\.(\w+)", source, re.MULTILINE)
        upward_imports |= {(str(module), name) for name in names if get_layer(name) > layer}

    assert upward_imports <= EXCEPTIONS
