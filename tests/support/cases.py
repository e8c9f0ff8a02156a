"""Parametrizations whose `control` case omits the trigger. It runs only with --controls."""

import pytest

with_control = pytest.mark.parametrize("has_trigger", [True, False], ids=["trigger", "control"])


def list_cases(argument_names, control, **triggers):
    """Return a parametrization with the IDs `trigger_<keyword>` and `control`."""
    cases = {f"trigger_{key}": value for key, value in triggers.items()} | {"control": control}
    return pytest.mark.parametrize(argument_names, cases.values(), ids=list(cases))


def parametrize_trigger(name):
    return pytest.mark.parametrize(name, [True, False], ids=["trigger", "control"])
