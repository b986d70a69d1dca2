"""The dashboard in headless Chromium."""

import os
import re

import pytest
from selenium.webdriver.common.by import By

from harness import reserve_port, wait_until
from harness.block_writer import connect_nbd
from harness.browser import open_browser
from harness.environment import accepts_connections

MARKUP = "<img src=x onerror=alert(1)>"


@pytest.fixture(scope="module")
def browser(tmp_path_factory):
    with open_browser(tmp_path_factory.mktemp("profile")) as driver:
        yield driver


def wait_for_text(browser, element_id, pattern):
    wait_until(lambda: re.search(pattern, browser.find_element(By.ID, element_id).text), f"{pattern} in #{element_id}")


def count_elements(browser, selector):
    return browser.execute_script("return document.querySelectorAll(arguments[0]).length", selector)


def test_dashboard_shows_racks_moves_history_and_outage(create_cluster, browser):
    cluster = create_cluster(6, racks=3, orchestrator=True)
    cluster.environment["USER"] = MARKUP  # It becomes the initiator in the history.
    cluster.create_volume("disk", owner="n0", mirror="n1")
    connect_nbd(cluster.start_gateway("nbd"), "disk").pwrite(os.urandom(32 << 20), 0)
    cluster.spawn("drain", "--node", "n0", "--rate-limit", "512K")
    browser.get(cluster.get_process("orchestrator")["url"])
    wait_for_text(browser, "moves", r"disk n0 n\d seeding\s+32.0 MiB [\d.]+ [KM]iB/s \d+ (s|min)")
    assert [count_elements(browser, selector) for selector in (".rack", ".node", ".node.draining")] == [3, 6, 1]
    browser.execute_script("document.querySelector('#moves a').click()")
    wait_for_text(browser, "history", rf"1 \S+ \S+ create {re.escape(MARKUP)}@\S+ n0 n1")
    assert browser.get_log("browser") == []

    search_field = browser.find_element(By.ID, "volume-name")
    search_field.clear()
    search_field.send_keys(MARKUP + "\n")
    wait_for_text(browser, "history-note", re.escape(MARKUP) + ": no volume")
    assert count_elements(browser, "img") == 0

    cluster.kill("n1")
    wait_for_text(browser, "problems", r"disk \w+ n\d is (unreachable|incomplete)")
    cluster.kill("orchestrator")
    wait_for_text(browser, "connection", "Not current")


def test_dashboard_signs_in_and_stays_compact_at_1000_nodes(create_cluster, browser):
    cluster = create_cluster(3)
    inventory = cluster.directory / "cluster.toml"
    entries = (f'[[node]]\nname = "absent{index}"\naddress = "unix:{cluster.root}/{index}"\nrack = "r{index % 25}"\n'
               for index in range(997))
    original_text = inventory.read_text()
    inventory.write_text("\n".join(["encrypt = false", re.sub(r"(?m)^encrypt = .*$", "", original_text), *entries]))
    port = reserve_port()
    cluster.spawn("orchestrator", "run", "--listen", f"0.0.0.0:{port}")
    wait_until(lambda: accepts_connections("127.0.0.1", port), "the orchestrator")
    browser.get(f"http://127.0.0.1:{port}/")
    wait_for_text(browser, "login", "Sign in")
    assert count_elements(browser, ".node") == 0
    browser.find_element(By.ID, "token").send_keys(cluster.run("orchestrator", "token", "--read-only").stdout)
    wait_for_text(browser, "totals", "3 of 1,000")
    assert count_elements(browser, ".node") == 1000
    assert browser.execute_script("return document.body.scrollHeight <= innerHeight")
    assert len(cluster.run("status").stdout.splitlines()) <= 24
    inventory.write_text(original_text)
