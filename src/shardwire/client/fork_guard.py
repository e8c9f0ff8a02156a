"""Keeps a forked child from waiting for an import that a thread of its parent had begun."""

import os
import sys

from shardwire.errors import ShardwireError

# The client imports these on first use, or Arrow does.
_LAZY_MODULES = (
    "numba",
    "numpy",
    "pandas",
    "pyarrow",
    "pyarrow.compute",
    "pyarrow.pandas_compat",
    "pyarrow.vendored",
    "pyarrow.vendored.version",
    "sqlglot",
)
_unfinished_modules = list[str]()


def _record_unfinished_imports() -> None:
    _unfinished_modules[:] = [
        name
        for name, module in sys.modules.copy().items()
        if (name in _LAZY_MODULES or name.startswith("shardwire."))
        and getattr(getattr(module, "__spec__", None), "_initializing", False)
    ]


os.register_at_fork(after_in_child=_record_unfinished_imports)


def check_fork_imports() -> None:
    """Call this before a function-level import. The child has the module's lock but no holder."""
    if _unfinished_modules:
        raise ShardwireError(
            f"this process was forked while another thread imported {_unfinished_modules[0]}: "
            "fork before starting threads, or use the 'spawn' start method"
        )
