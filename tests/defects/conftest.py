"""Selects the cases of the defect tests. A control omits the trigger, so it must always pass."""

import re
from pathlib import Path

_CONTROL_PATTERN = re.compile(r"(^|[-_])control($|-)")


def is_control(item):
    return (
        item.path.parent == Path(__file__).parent
        and hasattr(item, "callspec")
        and _CONTROL_PATTERN.search(item.callspec.id) is not None
    )


def pytest_collection_modifyitems(config, items):
    controls = [item for item in items if is_control(item)]
    for item in controls:
        item.own_markers = [marker for marker in item.own_markers if marker.name != "xfail"]
    if not config.getoption("controls"):
        config.hook.pytest_deselected(items=controls)
        items[:] = [item for item in items if not is_control(item)]
