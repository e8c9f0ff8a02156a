"""Opens a node's status page in headless Chromium."""

import shutil
from contextlib import contextmanager

import pytest

_FLAGS = (
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--no-proxy-server",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*",
)


@contextmanager
def launch_browser():
    """Skip the test if there is no browser. The browser can reach only loopback addresses."""
    path = shutil.which("chromium") or shutil.which("chromium-browser")
    if path is None:
        pytest.skip("neither chromium nor chromium-browser is on PATH")
    api = pytest.importorskip("playwright.sync_api")
    with api.sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=path, args=_FLAGS)
        try:
            yield browser
        finally:
            browser.close()


@contextmanager
def open_status_page(browser, platform, cluster, node_index=0, width=1220):
    """Fail on exit if the page's script raised an exception."""
    with browser.new_context(
        ignore_https_errors=True,
        http_credentials={"username": "user", "password": platform.get_credentials(cluster).token},
        viewport={"width": width, "height": 800},
    ) as context:
        page, errors = context.new_page(), []
        page.on("pageerror", lambda error: errors.append(error))
        page.goto(f"https://{platform.get_addresses(cluster)[node_index]}/")
        yield page
        assert not errors
