"""Types that depend on a batch's values. Each `control` omits the trigger."""
# ruff: noqa: F811

from datetime import date
from decimal import Decimal

import pandas as pd
import pytest

from shardwire.errors import InvalidRequestError
from tests.files.test_connectors import (
    client,  # noqa: F401
    name,  # noqa: F401
    platform,  # noqa: F401
    with_control,
)


@with_control
@pytest.mark.parametrize(
    "values",
    [[Decimal("22.50"), Decimal("1.50")], [date(2026, 1, 1), None]],
    ids=["decimal", "null"],
)
def test_rows_of_written_frame_can_be_appended(client, name, values, has_trigger):
    """UL4."""
    frame = pd.DataFrame({"x": values})
    client.write(name, frame)
    start = int(has_trigger)

    client.write(name, frame[start:], mode="append")

    assert client.read(name).read_all()["x"].to_pylist() == values + values[start:]


def test_later_batches_and_shards_take_the_first_types(client, name):
    frame = pd.DataFrame({"x": [Decimal("22.50"), Decimal("1.5"), None]})
    parts = [frame, frame[1:], frame[2:], frame[:0]]
    client.write(name, iter(parts))
    node_count = len(client.get_status().nodes)
    client.write_shards(name, [frame[1:], *[frame[:0]] * (node_count - 1)], mode="append")
    expected = list(pd.concat([*parts, frame[1:]])["x"])
    assert client.read(name).read_all()["x"].to_pylist() == expected


@pytest.mark.parametrize("text", ["100.00", "1.505"])
def test_decimal_that_does_not_fit_is_refused(client, name, text):
    client.write(name, {"x": [Decimal("22.50")]})
    with pytest.raises(InvalidRequestError, match="column 'x'"):
        client.write(name, {"x": [Decimal(text)]}, mode="append")
