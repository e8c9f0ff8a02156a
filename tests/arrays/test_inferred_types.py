"""Types that depend on a batch's values. Each `control` omits the trigger."""

from datetime import date
from decimal import Decimal

import pandas as pd
import pytest

from shardwire import InvalidRequestError
from tests.support.cases import with_control

pytestmark = pytest.mark.clusters(lab=3)


@with_control
@pytest.mark.parametrize(
    "values",
    [[Decimal("22.50"), Decimal("1.50")], [date(2026, 1, 1), None]],
    ids=["decimal", "null"],
)
def test_rows_of_written_frame_can_be_appended(client, array_name, values, has_trigger):
    """UL4."""
    frame = pd.DataFrame({"x": values})
    client.write(array_name, frame)
    start = int(has_trigger)

    client.write(array_name, frame[start:], mode="append")

    assert client.read(array_name).read_all()["x"].to_pylist() == values + values[start:]


def test_later_batches_and_shards_take_the_first_types(client, array_name):
    frame = pd.DataFrame({"x": [Decimal("22.50"), Decimal("1.5"), None]})
    parts = [frame, frame[1:], frame[2:], frame[:0]]
    client.write(array_name, iter(parts))
    node_count = len(client.get_status().nodes)
    client.write_shards(array_name, [frame[1:], *[frame[:0]] * (node_count - 1)], mode="append")
    expected = list(pd.concat([*parts, frame[1:]])["x"])
    assert client.read(array_name).read_all()["x"].to_pylist() == expected


@pytest.mark.parametrize("text", ["100.00", "1.505"])
def test_decimal_that_does_not_fit_is_refused(client, array_name, text):
    client.write(array_name, {"x": [Decimal("22.50")]})
    with pytest.raises(InvalidRequestError, match="column 'x'"):
        client.write(array_name, {"x": [Decimal(text)]}, mode="append")
