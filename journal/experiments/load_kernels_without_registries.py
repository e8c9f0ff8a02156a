"""Loads a cached kernel without the compiler registries. Call it before `Dispatcher.compile`."""

from contextlib import suppress
from typing import Any

from numba.core.compiler_lock import global_compiler_lock
from numba.core.runtime import rtsys


def _load_cached_code(dispatcher: Any, signature: tuple[Any, ...]) -> None:
    """Load without Numba's registries, which only compilation needs."""
    # These names are private. If a release removes them, `compile` reads the cache instead.
    with global_compiler_lock, suppress(AttributeError, OSError):
        rtsys.initialize(dispatcher.targetctx)
        if result := dispatcher._cache._load_overload(signature, dispatcher.targetctx):
            dispatcher.add_overload(result)
