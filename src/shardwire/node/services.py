"""The service packages that a node runs."""

import importlib
import importlib.util
from typing import Any

_PACKAGES = (
    "cluster",
    "security",
    "arrays",
    "maintenance",
    "scan",
    "transfer",
    "query",
    "monitoring",
)


def _load(process: str) -> list[Any]:
    found = []
    for package in _PACKAGES:
        name = f"shardwire.{package}.{process}"
        try:
            found.append(getattr(importlib.import_module(name), f"register_{process}"))
        except ImportError as error:
            if error.name != name:
                print(f"skipping {name}: {error}")
    return found


CONTROL_SERVICES = _load("control")
WORKER_SERVICES = _load("worker")
