"""The rates, progress and pins that the status page shows, without a browser."""

import time

import pytest

import shardwire
from tests.monitoring.test_pages import fetch_page
from tests.polling import wait_until
from tests.support.cases import with_control
from tests.transfer.support import build_noise

SOURCE_NODE_COUNT = 4
NODE_MBIT = 3.5
CAP_BYTES_PER_SECOND = SOURCE_NODE_COUNT * NODE_MBIT * 1e6 / 8
BURST_SECONDS = 0.5

pytestmark = pytest.mark.clusters(mother=SOURCE_NODE_COUNT, lab=2)


@pytest.fixture(autouse=True)
def reset_clusters(mother, lab):
    yield
    for transfer in lab.list_transfers():
        if not transfer.last_status.has_reached("committed"):
            transfer.cancel()
    mother.limit_destination("lab")


def fetch_source_overview(platform):
    return fetch_page(platform, "/overview.json", cluster="mother").json()


def list_transfer_pins(platform, transfer):
    pins = [usage["pin"] for usage in fetch_source_overview(platform)["pins"]]
    return [pin for pin in pins if pin["transfer_id"] == transfer.id]


def collect_statuses(transfer):
    """Return the statuses until the pull ends, including the last."""
    statuses = []

    def record_status():
        statuses.append(transfer.get_status())
        return statuses[-1].has_reached("committed")

    wait_until(record_status, interval=0.01)
    return statuses


@pytest.fixture(scope="module")
def sorted_pull_statuses(mother, lab):
    mother.write("unsorted", build_noise(1_500_000))
    mother.limit_destination("lab", node_mbit=NODE_MBIT)
    return collect_statuses(lab.pull("mother", "unsorted", sort_by=["x"]))


def test_rate_of_sorted_pull_is_within_the_cap_after_staging(sorted_pull_statuses):
    rates = [each.bytes_per_second for each in sorted_pull_statuses if each.phase == "sorting"]

    assert max(rates, default=0) <= 2 * CAP_BYTES_PER_SECOND


def test_progress_of_sorted_pull_predicts_the_remaining_time(sorted_pull_statuses):
    status = [each for each in sorted_pull_statuses if each.phase == "staging"][-1]

    # This is the page's linear estimate.
    estimated_seconds = status.elapsed_seconds * (1 - status.progress) / status.progress

    remaining_seconds = sorted_pull_statuses[-1].elapsed_seconds - status.elapsed_seconds
    assert estimated_seconds <= 2 * remaining_seconds + 1


@with_control
def test_cap_holds_after_a_cancelled_pull(mother, lab, array_name, has_trigger):
    """The control waits until the limiter has forgotten the cancelled pull's demand."""
    mother.write(array_name, build_noise(12_500_000))
    mother.limit_destination("lab", node_mbit=NODE_MBIT)
    cancelled = lab.pull("mother", array_name)
    time.sleep(5)
    cancelled.cancel()
    time.sleep(2 if has_trigger else 5)

    start_time = time.monotonic()
    transfer = lab.pull("mother", array_name)

    while time.monotonic() - start_time < 5:
        wire_bytes = transfer.get_status().wire_bytes
        assert wire_bytes <= CAP_BYTES_PER_SECOND * (time.monotonic() - start_time + BURST_SECONDS)
        time.sleep(0.1)


def test_retained_bytes_include_tags(platform, mother, array_name):
    mother.write(array_name, build_noise(100_000))
    mother.create_tag(array_name, "before")

    mother.update(array_name, {"x": "1"})

    (tag,) = mother.list_tags(array_name)
    assert fetch_source_overview(platform)["retained_bytes"] >= 0.9 * tag.retained_bytes > 0


@pytest.fixture
def capped_refresh(mother, lab, array_name):
    table = build_noise(4_000_000)
    mother.write(array_name, table[:3_000_000])
    lab.pull("mother", array_name).wait(60, replicated=True)
    mother.write(array_name, table[3_000_000:], mode="append")
    mother.limit_destination("lab", node_mbit=NODE_MBIT)
    return lab.refresh(array_name)


def test_running_refresh_reports_its_reused_rows(capped_refresh):
    wait_until(lambda: capped_refresh.get_status().progress >= 0.75)

    assert capped_refresh.last_status.reused_row_count > 0


def test_source_shows_a_running_refresh_as_sending(platform, capped_refresh):
    wait_until(lambda: capped_refresh.get_status().progress >= 0.75)

    pins = list_transfer_pins(platform, capped_refresh)

    assert [pin["phase"] for pin in pins] == ["sending"]


@pytest.fixture
def capped_pull(mother, lab, array_name):
    mother.write(array_name, build_noise(4_000_000))
    mother.limit_destination("lab", node_mbit=1)
    return lab.pull("mother", array_name)


def test_pin_names_its_array_after_a_rename(platform, mother, capped_pull, array_name):
    def list_names():
        listed = [pin for pin in mother.list_outbound() if pin.transfer_id == capped_pull.id]
        shown = list_transfer_pins(platform, capped_pull)
        return [*(pin.array for pin in listed), *(pin["array"] for pin in shown)]

    mother.rename(array_name, f"renamed_{array_name}")
    assert list_names() == [f"renamed_{array_name}"] * 2

    mother.write(array_name, build_noise(10))
    mother.write(f"renamed_{array_name}", build_noise(10), mode="append")
    mother.rename(f"renamed_{array_name}", f"final_{array_name}")
    assert list_names() == [f"final_{array_name}"] * 2


def test_error_names_the_cancellation_on_the_source(platform, mother, capped_pull):
    (pin,) = list_transfer_pins(platform, capped_pull)

    mother.cancel_outbound(pin["pin_id"])

    with pytest.raises(shardwire.TransferFailedError, match="operator's cancel_outbound"):
        capped_pull.wait(60)
