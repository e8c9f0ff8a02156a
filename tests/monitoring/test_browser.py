"""The status page, as an operator sees it in Chromium."""

import re
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

import pytest

import shardwire
from shardwire.local.etcd import find_etcd
from tests.monitoring.browser import launch_browser, open_status_page
from tests.polling import wait_until
from tests.transfer.support import build_noise, wait_for_progress

NODE_MBIT = 2
CAP_BYTES_PER_SECOND = 2 * NODE_MBIT * 1e6 / 8
MARKUP = "<img src=x>"


@pytest.fixture
def platform(request):
    preload = getattr(request, "param", "tests.transfer.fault_points")
    options = {"core_count": 1, "preload": [preload]}
    with shardwire.LocalPlatform({"mother": 2, "lab": 3}, **options) as platform:
        yield platform


@pytest.fixture
def browser():
    # Playwright runs an event loop in this thread, so it must not outlive the test.
    with launch_browser() as browser:
        yield browser


@pytest.fixture
def open_page(browser, platform):
    with ExitStack() as stack:
        yield lambda *arguments, **options: stack.enter_context(
            open_status_page(browser, platform, *arguments, **options)
        )


@pytest.fixture
def mother(platform):
    client = platform.connect("mother")
    client.write("events", build_noise(4_000_000))
    client.limit_destination("lab", node_mbit=NODE_MBIT, max_transfers=1)
    return client


@pytest.fixture
def lab(platform):
    return platform.connect("lab")


@pytest.fixture
def transfer(mother, lab):
    transfer = lab.pull("mother", "events", where=f"'{MARKUP}' IS NOT NULL")
    wait_for_progress(transfer, 0.02)
    return transfer


@contextmanager
def pause_processes(processes):
    with ExitStack() as stack:
        for process in processes:
            process.pause()
            stack.callback(process.resume)
        yield


def wait_for_text(page, selector, pattern, timeout=30):
    locator = page.locator(selector, has_text=re.compile(pattern))
    try:
        locator.wait_for(timeout=1000 * timeout)
    except Exception as error:
        error.add_note(f"The page shows: {page.inner_text('body')}")
        raise
    return locator.inner_text()


def wait_for_refresh(page):
    previous = page.inner_text("#updated")
    wait_until(lambda: page.inner_text("#updated") != previous)


def get_percent(text):
    return int(re.search(r"streaming, (\d+)%", text)[1])


def follow_transfer(page, transfer, pattern):
    """Update the page until the transfer's panel matches. Return all its current texts."""
    script = """async (id) => {
        renderOverview(await fetchOverview());
        return document.querySelector(`[data-key='${id}']`)?.innerText ?? "";
    }"""
    texts = []

    def record_text():
        if "last known" not in (text := page.evaluate(script, transfer.id)):
            texts.append(text)
        return re.search(pattern, text, re.DOTALL)

    wait_until(record_text, 90, interval=0.2)
    return texts


def check_received_bytes(text, transfer, expected_bytes):
    status = transfer.get_status()
    shown_bytes = 1e6 * float(re.search(r"([\d.]+) MB received", text)[1])
    assert shown_bytes == pytest.approx(status.wire_bytes, abs=1e5)
    assert status.wire_bytes - status.resent_bytes == pytest.approx(expected_bytes, rel=0.25)


def list_rates(texts):
    rates = re.findall(r"^([\d.]+) ([kM])B/s$", "\n".join(texts), re.MULTILINE)
    return [float(value) * {"k": 1e3, "M": 1e6}[unit] for value, unit in rates]


@pytest.mark.parametrize("platform", ["tests.transfer.shuffle_gates"], indirect=True)
def test_capped_sorted_pull_is_shown_from_start_to_end(open_page, platform, mother, lab):
    page = open_page("lab")
    (gate := platform.directory / "suspend-sorts").touch()
    transfer = lab.pull("mother", "events", limit=250_000, sort_by=["x"])

    texts = follow_transfer(page, transfer, r"streaming, 9[5-9]%")
    texts += follow_transfer(page, transfer, "No progress|Sorting")
    gate.unlink()
    texts += follow_transfer(page, transfer, "committed, replicated")

    staging = [text for text in texts if "Staging, limited by cap" in text]
    assert staging and not any(" left" in text for text in staging)
    assert not any("/s" in text or "cap" in text for text in texts if "Sorting" in text)
    assert 0 < max(list_rates(texts)) < 2 * CAP_BYTES_PER_SECOND
    percents = [get_percent(text) for text in texts if "streaming" in text]
    assert percents[0] < 95 <= max(percents) <= 100
    # Only a stripe that moves to another node lowers the staged share.
    staged = [min(percent, 95) for percent in percents]
    assert staged == sorted(staged) or transfer.get_status().resent_bytes
    assert "250,000 rows" in texts[-1]
    check_received_bytes(texts[-1], transfer, 2e6)


def test_capped_refresh_is_shown_from_start_to_end(open_page, mother, lab):
    mother.limit_destination("lab")
    lab.pull("mother", "events").wait(60, replicated=True)
    mother.write("events", build_noise(500_000), mode="append")
    mother.limit_destination("lab", node_mbit=1)
    page, source_page = open_page("lab"), open_page("mother")
    transfer = lab.refresh("events")

    texts = follow_transfer(page, transfer, r"streaming.*4,000,000 reused.*[kM]B received")
    assert "sending" in wait_for_text(source_page, "#pins", transfer.id)
    assert max(list_rates(texts)) < CAP_BYTES_PER_SECOND
    mother.limit_destination("lab")
    texts += follow_transfer(page, transfer, "committed, replicated")

    assert all(
        get_percent(text) >= 88
        for text in texts
        if re.search("streaming.*\n4,000,000 reused", text, re.DOTALL)
    )
    assert "4,500,000 rows\n4,000,000 reused" in texts[-1]
    check_received_bytes(texts[-1], transfer, 4e6)
    wait_for_text(source_page, "#pins", "No outgoing transfers")


def test_finished_transfers_stay_listed_with_outcome_and_cause(open_page, mother, lab, transfer):
    page = open_page("lab")
    wait_for_text(page, "#transfers", transfer.id)
    transfer.cancel()
    committed = lab.pull("mother", "events", name="sample", limit=1234).wait(60, replicated=True)
    failed = lab.pull("mother", "events", deadline=1)

    for status, expected in (
        (transfer, "cancelled by user 'admin'"),
        (committed, "committed, replicated"),
        (failed, "failed.*deadline"),
    ):
        wait_for_text(page, f"#finished [data-key='{status.id}']", expected)
    assert "No running transfers" in page.inner_text("#transfers")
    assert "sample\t1,234" in page.inner_text("#arrays")


def test_source_shows_the_user_the_rate_and_the_pinned_memory(open_page, mother, transfer):
    page = open_page("mother")
    text = wait_for_text(page, "#pins", r"[kM]B/s")
    for expected in ("events → lab", "user admin", "64.0 MB pinned", "0 B held only", transfer.id):
        assert expected in text
    assert f"version {mother.describe('events').version}" in text

    mother.drop("events")
    wait_for_text(page, "#summary", "Held only by pins and tags≤ 64.0 MB")
    assert "No arrays" in page.inner_text("#arrays")


def test_running_transfers_show_rate_times_limit_and_stall(open_page, platform, lab, transfer):
    lab.pull("mother", "events", name="second")
    page = open_page("lab")
    wait_for_text(page, "#transfers", "left")
    for _ in range(2):
        wait_for_refresh(page)
        text = page.inner_text("#transfers")
        assert re.search(r"[kM]B/s\n\d+ s elapsed\nabout .* left\nLimited by cap", text)
    assert "Position 1 in the source's max_transfers queue" in text
    assert "/s for one pair" in text
    assert MARKUP in text
    assert page.locator("img").count() == 0

    with pause_processes(platform.list_nodes("mother")):
        assert " left" not in wait_for_text(page, "#transfers", r"No progress for \d+ s: .*source")


def test_paused_coordinator_leaves_the_last_progress(open_page, platform, transfer):
    wait_for_progress(transfer, 0.1)
    coordinator = transfer.last_status.coordinator
    page = open_page("lab", (coordinator + 1) % 3)
    percent = get_percent(wait_for_text(page, "#transfers", "streaming"))
    texts = []
    for processes in ([platform.get_node("lab", coordinator)], []):
        with pause_processes(processes):
            for _ in range(2):
                wait_for_refresh(page)
                texts.append(page.inner_text("#transfers"))

    # The last checkpoint can be a second older than the last refresh.
    assert min(map(get_percent, texts)) >= percent - 3
    assert max(list_rates(texts)) < 3 * CAP_BYTES_PER_SECOND


def test_paused_serving_node_causes_a_notice(open_page, platform):
    page = open_page("lab")
    wait_for_text(page, "#summary", "3 of 3")
    with pause_processes([platform.get_node("lab", 0)]):
        wait_for_text(page, "#error", "not current: the node .* does not answer", timeout=10)
    page.locator("#error").wait_for(state="hidden")


@pytest.mark.skipif(find_etcd() is None, reason="etcd is not installed")
def test_lost_quorum_causes_a_notice_also_after_a_reload(browser):
    with (
        shardwire.LocalPlatform({"lab": 1}, catalog="etcd") as platform,
        open_status_page(browser, platform, "lab") as page,
    ):
        wait_for_text(page, "#summary", "1 of 1")
        with pause_processes(platform.get_catalog("lab").members[:2]):
            wait_for_text(page, "#error", "not current", timeout=10)
            page.reload()
            wait_for_text(page, "#error", "cannot read the catalog; check etcd and its quorum")
            assert "Loading" not in page.inner_text("body")
        page.locator("#error").wait_for(state="hidden")


def test_phone_layout_fits_and_keeps_selection_and_scroll_offsets(open_page, mother, lab):
    lab.write("a" * 120, build_noise(10))
    where = " AND ".join(f"x != {10**15 + index}" for index in range(100))
    transfer = lab.pull("mother", "events", name="b" * 120, where=where)
    page = open_page("lab", width=360)
    wait_for_text(page, "figure", "2 senders")

    assert page.evaluate("document.documentElement.scrollWidth") == 360
    assert page.locator("#transfers").bounding_box()["height"] < 600
    assert page.eval_on_selector_all(
        ".panel", "panels => panels.every(panel => panel.scrollWidth <= panel.clientWidth)"
    )

    # The map of two senders overflows only a very narrow window.
    page.set_viewport_size({"width": 180, "height": 800})
    page.eval_on_selector(".scroller", "element => element.scrollLeft = 20")
    page.eval_on_selector("[data-key=filter]", "element => element.scrollTop = 50")
    for field in ("id", "elapsed"):
        page.locator(f"#transfers [data-key={field}]").select_text()
        expected = page.evaluate("getSelection().toString()")
        wait_for_refresh(page)
        assert page.evaluate("getSelection().toString()") == expected
        assert expected.endswith((transfer.id, "elapsed"))
    assert page.eval_on_selector(".scroller", "element => element.scrollLeft") == 20
    assert page.eval_on_selector("[data-key=filter]", "element => element.scrollTop") == 50


def test_rejected_pulls_do_not_affect_the_page(open_page, mother, lab):
    def reject_pulls():
        for _ in range(100):
            with pytest.raises(shardwire.ArrayNotFoundError):
                lab.pull("mother", "absent")

    page = open_page("lab")
    with ThreadPoolExecutor() as executor:
        future = executor.submit(reject_pulls)
        while not future.done():
            assert page.evaluate("fetchOverview()")["transfers"] == []
        future.result()


@pytest.mark.parametrize("platform", ["tests.monitoring.late_stalls"], indirect=True)
def test_replication_progress_is_shown_after_the_commit(open_page, platform, mother, lab):
    for node in platform.list_nodes("lab")[1:]:
        node.kill()
    wait_until(lambda: sum(node.is_alive for node in lab.get_status().nodes) == 1)
    lab.pull("mother", "events", limit=1000, replicas=2).wait(30)

    page = open_page("lab")
    wait_for_text(page, "#transfers", "committed, replicating.*0% replicated")
    assert page.eval_on_selector("#transfers .bar > div", "bar => bar.style.width") == "100%"


def test_shard_count_matches_describe_after_a_receiver_is_lost(open_page, platform, mother, lab):
    mother.limit_destination("lab")
    transfer = lab.pull("mother", "events", transfer_id="suspended.page", stall_timeout=9)
    coordinator = transfer.wait(60).coordinator
    platform.get_node("lab", (coordinator + 1) % 3).kill(wipe=True)
    (platform.directory / transfer.id).touch()
    transfer.wait(60, replicated=True)

    shard_count = open_page("lab", coordinator).inner_text("td[data-key=Shards]")
    assert int(shard_count) == len(lab.describe("events").shards) == 3


def test_unreachable_and_lost_rows_are_shown(open_page, platform, lab):
    lab.write_shards("single", [build_noise(1000)] * 3, replicas=1)
    page, node = open_page("lab"), platform.get_node("lab", 2)

    node.kill(wipe=True)
    wait_for_text(page, "#summary", "Rows on unreachable nodes1,000")
    assert page.inner_text("td[data-key='Unreachable rows']") == "1,000"
    node.start()
    wait_for_text(page, "#summary", "Lost rows1,000")
    assert page.inner_text("td[data-key='Lost rows']") == "1,000"
