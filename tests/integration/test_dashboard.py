"""The dashboard in headless Chromium."""

import contextlib
import os
import re

import pytest
from selenium.webdriver.common.by import By

from harness import reserve_port, wait_until
from harness.block_writer import connect_nbd
from harness.browser import open_browser
from harness.environment import accepts_connections
from harness.network_namespace import enter_network_namespace

MARKUP = "<img src=x onerror=alert(1)>"


@pytest.fixture(scope="module")
def browser(tmp_path_factory):
    """Chromium aborts its requests if an address of its network namespace changes, as in root's `--link-rate` tests."""
    namespace = enter_network_namespace() if os.geteuid() == 0 else contextlib.nullcontext()
    with namespace, open_browser(tmp_path_factory.mktemp("profile")) as driver:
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
    # On a busy machine, the browser's own start page logs a slow network.
    assert [entry for entry in browser.get_log("browser") if not entry["message"].startswith("chrome://")] == []

    browser.execute_script("location.hash = encodeURIComponent(arguments[0])", MARKUP)
    wait_for_text(browser, "history-note", re.escape(MARKUP) + ": no volume")
    assert count_elements(browser, "img") == 0

    cluster.kill("n1")
    wait_for_text(browser, "problems", r"disk \w+ n\d is (unreachable|incomplete)")
    wait_for_text(browser, "notices", r"Down: n1 \(rack r1\).*systemctl status fhv-node@n1.*fhv drain --node n1")
    assert count_elements(browser, ".stale") == 0
    cluster.pause("orchestrator")
    wait_for_text(browser, "connection", "Not current: the orchestrator does not answer. The figures below are from")
    assert count_elements(browser, "main.stale") == 1
    cluster.resume("orchestrator")
    wait_until(lambda: count_elements(browser, ".stale") == 0, "current figures")
    cluster.kill("orchestrator")
    wait_for_text(browser, "connection", "Not current")


def test_volumes_are_searched_paged_and_refreshed(create_cluster, browser):
    cluster = create_cluster(4, orchestrator=True)
    names = [f"web-{index:02}" for index in range(20)]
    cluster.run("volume", "create", *names, "--kind", "block", "--size", "1M", "--owner", "n0", "--mirror", "n1")
    cluster.run("volume", "create", "db-large", "--kind", "block", "--size", "4M", "--shard-size", "1M")
    connect_nbd(cluster.start_gateway("nbd"), "db-large").pwrite(os.urandom(2 << 20), 1 << 20)
    shard = cluster.get_volume("db-large")["shards"][3]
    cluster.run("verb", "detach", "db-large", "--shard", "3", "--node", shard["owner"], "--generation", "1")
    cluster.restart("orchestrator")  # It scans at once.
    browser.get(cluster.get_process("orchestrator")["url"] + "#web-07")
    wait_for_text(browser, "volumes", r"^db-large block, 4 shards detached n\d 50% 2.0 MiB of 4.0 MiB\nweb-00")
    wait_for_text(browser, "totals", "20 attached, 1 detached")
    browser.find_element(By.ID, "search").send_keys("EB-1")
    wait_for_text(browser, "volumes-pager", "1 to 8 of 10")
    browser.find_element(By.ID, "search").send_keys(MARKUP)
    wait_for_text(browser, "volumes-pager", "No volume matches")

    wait_for_text(browser, "detail", "attached; block; 0 B of 1.0 MiB; owner n0")
    cluster.kill("n0")
    wait_for_text(browser, "detail", "owner n1")
    wait_for_text(browser, "history", "failover")
    listed_names = set()
    for first_row_number in (1, 9, 17):
        wait_for_text(browser, "problems-pager", f"^{first_row_number} to")
        listed_names |= set(re.findall(r"web-\d+", browser.find_element(By.ID, "problems").text))
        browser.execute_script("document.querySelector('#problems-pager button:last-child').click()")
    assert listed_names == set(names)


def test_drain_states_and_phone_layout(create_cluster, browser):
    cluster = create_cluster(8, racks=4, orchestrator=True)
    long_name = "a-volume-" + "w" * 54
    for name, owner in ((long_name, "n0"), ("other", "n4")):
        cluster.create_volume(name, owner=owner, mirror="n1")
        connect_nbd(cluster.start_gateway("nbd"), name).pwrite(os.urandom(16 << 20), 0)
    drain = cluster.spawn("drain", "--rack", "r0", "--rate-limit", "128K")
    browser.get(cluster.get_process("orchestrator")["url"] + "#" + long_name)
    wait_for_text(browser, "racks", "r0 draining, 2 volumes left")
    wait_for_text(browser, "moves", "(?s)seeding.*seeding")
    cluster.run("drain", "--rack", "r0", "--pause")
    wait_for_text(browser, "racks", "r0 drain paused, 2 volumes left")
    wait_for_text(browser, "moves", r"other n4 n\d paused")

    cluster.kill("n4")
    wait_for_text(browser, "notices", "n4")
    wait_for_text(browser, "history", "create")
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride",
                            {"width": 360, "height": 740, "deviceScaleFactor": 1, "mobile": False})
    try:
        assert browser.execute_script("""return [...document.querySelectorAll("html, section, .scroll, #totals > div")]
            .filter((element) => element.scrollWidth > element.clientWidth).length""") == 0
    finally:
        browser.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})

    cluster.run("drain", "--rack", "r0", "--resume", "--rate-limit", "0", expected_status=1)  # n4 does not answer.
    wait_for_text(browser, "racks", "r0 no role left")
    members = {volume[role] for volume in cluster.scan()["volumes"] for role in ("owner", "mirror", "witness")}
    assert not members & {"n0", "n4"}
    assert drain.wait(timeout=60) == 0
    assert cluster.run_json("move", "list")["moves"] == []
    wait_for_text(browser, "moves-pager", "No move is in progress")
    wait_for_text(browser, "totals", r"Stalled moves\n0")


def test_blocked_drain_shows_its_cause(create_cluster, browser):
    cluster = create_cluster(4, orchestrator=True)
    volume = cluster.create_volume("disk", owner="n0", mirror="n1")
    connect_nbd(cluster.start_gateway("nbd"), "disk").pwrite(os.urandom(16 << 20), 0)
    cluster.spawn("drain", "--node", "n0", "--rate-limit", "128K")
    wait_until(lambda: cluster.get_volume("disk")["move"], "the move")
    cluster.kill("n2" if volume["witness"] == "n3" else "n3")
    cluster.run("drain", "--node", "n0", "--resume", "--rate-limit", "0")
    browser.get(cluster.get_process("orchestrator")["url"])
    wait_for_text(browser, "racks", "r0 drain blocked, 1 volume left")
    wait_for_text(browser, "notices", r"The drain in rack r0 is blocked\. disk: \w+")


def get_text(browser, element_id):
    return browser.find_element(By.ID, element_id).text


def test_drain_has_not_ended_while_its_rack_has_the_only_complete_running_copy(create_cluster, browser):
    cluster = create_cluster(8, racks=4, orchestrator=True)
    cluster.create_volume("disk", owner="n0", mirror="n1")
    connect_nbd(cluster.start_gateway("nbd"), "disk").pwrite(os.urandom(1 << 20), 0)
    cluster.run("node", "maintenance", "n1")
    drain = cluster.spawn("drain", "--rack", "r0")
    wait_until(lambda: cluster.get_volume("disk")["owner"] != "n0", "the move")
    browser.get(cluster.get_process("orchestrator")["url"])
    wait_for_text(browser, "volumes", r"disk block degraded n[1-7]")
    wait_for_text(browser, "racks", "r0 (draining|no role left)")
    assert "r0 draining, 1 volume left" in get_text(browser, "racks")
    cluster.run("node", "maintenance", "n1", "--end")
    assert drain.wait(timeout=60) == 0
    wait_for_text(browser, "racks", "r0 no role left")


def test_drain_of_a_detached_volume_is_blocked_and_its_command_cancels_it(create_cluster, browser):
    cluster = create_cluster(8, racks=4, orchestrator=True)
    cluster.create_volume("disk", owner="n0", mirror="n1")
    cluster.run("verb", "detach", "disk", "--node", "n0", "--generation", "1")
    drain = cluster.spawn("drain", "--node", "n0")
    browser.get(cluster.get_process("orchestrator")["url"])
    wait_for_text(browser, "racks", "r0 1 node: drain blocked, 1 volume left")
    wait_for_text(browser, "notices", r"The drain in rack r0 is blocked\. disk: it is detached")
    cluster.run(*re.search(r"fhv (drain .*--cancel)", get_text(browser, "notices"))[1].split())
    assert drain.wait(timeout=60) == 1


def test_drain_is_paused_beside_a_drained_node_and_omits_a_dead_one(create_cluster, browser):
    cluster = create_cluster(12, racks=4, orchestrator=True)
    cluster.create_volume("disk", owner="n0", mirror="n1")
    connect_nbd(cluster.start_gateway("nbd"), "disk").pwrite(os.urandom(4 << 20), 0)
    cluster.kill("n8")
    cluster.run("drain", "--node", "n4")
    browser.get(cluster.get_process("orchestrator")["url"])
    wait_for_text(browser, "notices", "Down: n8")
    wait_for_text(browser, "racks", "r0 1 node: no role left")
    cluster.spawn("drain", "--node", "n0", "--rate-limit", "1K")
    wait_until(lambda: cluster.get_volume("disk")["move"], "the move")
    cluster.run("drain", "--node", "n0", "--pause")
    wait_for_text(browser, "racks", "r0 2 nodes: drain paused, 1 volume left")


def test_outages_promise_no_impossible_repair_and_show_no_unknown_figure_as_zero(create_cluster, browser):
    cluster = create_cluster(3, orchestrator=True)
    cluster.create_volume("disk", size="1M", owner="n0", mirror="n1")
    browser.get(cluster.get_process("orchestrator")["url"])
    cluster.kill("n2")
    wait_for_text(browser, "notices", "Down: n2.*Start it, or add or uncordon a host")
    assert "fhv drain" not in get_text(browser, "notices")
    cluster.kill("n0")
    cluster.kill("n1")
    wait_for_text(browser, "totals", r"(?s)0 of 3.*Volumes\nunknown.*Space used\nunknown")
    wait_for_text(browser, "volumes-pager", "Unknown: the unreachable nodes may hold volumes")
    cluster.start("n2")
    wait_for_text(browser, "volumes", "disk block unknown - - unknown of 1.0 MiB")
    wait_for_text(browser, "notices", "lacks two members cannot be repaired")
    cluster.run("node", "retire", "n0", "n1", "--powered-off")
    wait_for_text(browser, "notices", r"^Retired: n0 .*fhv volume delete")


def test_notice_of_a_dead_copy_gives_the_steps_that_retire_it(create_cluster, browser):
    cluster = create_cluster(3, orchestrator=True)
    cluster.create_volume("disk", size="1M", owner="n0", mirror="n1")
    browser.get(cluster.get_process("orchestrator")["url"])
    cluster.kill("n1")
    wait_for_text(browser, "notices", "Down: n1")
    notice = get_text(browser, "notices")
    assert re.search(r"switch it off for good.*fhv node retire n1 --powered-off", notice)
    cluster.run(*re.search(r"fhv (node retire [^.]*)", notice)[1].split())
    wait_for_text(browser, "notices", "^Retired: n1")


def test_planned_stops_raise_no_alarm_and_hide_no_crash(create_cluster, browser):
    cluster = create_cluster(10, racks=5, orchestrator=True)
    cluster.create_volume("disk", size="1M", owner="n0", mirror="n1")
    cluster.run("drain", "--rack", "r0")
    browser.get(cluster.get_process("orchestrator")["url"])
    wait_for_text(browser, "racks", "r0 no role left, safe to power off")
    cluster.kill("n0")
    cluster.kill("n5")
    wait_for_text(browser, "racks", "r0 no role left, switched off")
    assert not get_text(browser, "notices") and count_elements(browser, ".node.unreachable, #totals .alert") == 0
    cluster.run("node", "maintenance", "n1")
    cluster.kill("n1")
    wait_for_text(browser, "notices", r"^Stopped for maintenance: n1 \(rack r1\).*fhv node maintenance n1 --end")
    cluster.kill("n9")
    wait_for_text(browser, "notices", r"^Down: n9 \(rack r4\)\.")


def test_notice_of_two_dead_members_retires_both(create_cluster, browser):
    cluster = create_cluster(6, orchestrator=True)
    witness = cluster.create_volume("disk", size="1M", owner="n0", mirror="n1")["witness"]
    browser.get(cluster.get_process("orchestrator")["url"])
    cluster.kill("n1")
    cluster.kill(witness)
    wait_for_text(browser, "notices", rf"Down: n1 .*{witness}")
    cluster.run(*re.search(r"fhv (node retire [^.]*)", get_text(browser, "notices"))[1].split())
    wait_for_text(browser, "notices", rf"^Retired: n1 .*{witness}")


def test_blocked_volume_shards_and_moves_are_shown_during_a_drain(create_cluster, browser):
    cluster = create_cluster(8, racks=4, orchestrator=True)
    gateway = cluster.start_gateway("nbd")
    for name in ("first", "second", "detached"):
        cluster.create_volume(name, owner="n0", mirror="n1")
        connect_nbd(gateway, name).pwrite(os.urandom(16 << 20), 0)
    cluster.run("verb", "detach", "detached", "--node", "n0", "--generation", "1")
    cluster.run("volume", "create", "sharded", "--kind", "block", "--size", "10M", "--shard-size", "1M")
    cluster.spawn("drain", "--node", "n0", "--rate-limit", "128K")
    browser.get(cluster.get_process("orchestrator")["url"] + "#sharded")
    wait_for_text(browser, "notices", r"The drain in rack r0 cannot move 1 volume\. detached: it is detached")
    wait_for_text(browser, "racks", r"draining, \d volumes left, 1 blocked")
    wait_for_text(browser, "shards-pager", "1 to 8 of 10")

    wait_for_text(browser, "moves", "(?s)first.*second|second.*first")
    link = browser.find_element(By.CSS_SELECTOR, "#moves tr[data-key=first] a")
    browser.execute_script("arguments[0].focus()", link)
    progress = browser.find_element(By.CSS_SELECTOR, "#moves tr[data-key=first] progress")
    initial_value = progress.get_attribute("value")
    wait_until(lambda: progress.get_attribute("value") != initial_value, "a poll that changes the row")
    assert browser.switch_to.active_element == link
    link.click()
    wait_for_text(browser, "shards", r"^0 attached n0 n1 n\d 16.0 MiB n0 to n\d: seeding, .* of 16.0 MiB$")
    browser.find_element(By.ID, "search").send_keys("sec")
    wait_for_text(browser, "moves", r"^second [^\n]*$")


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
    browser.find_element(By.ID, "token").send_keys("wr\u00f6ng\u20ac\n")
    wait_for_text(browser, "login", "Sign-in failed: the bearer token is mistyped, revoked or of another cluster")
    token = cluster.run("orchestrator", "token", "--read-only", "--name", "screen").stdout
    browser.find_element(By.ID, "token").send_keys(token)
    wait_for_text(browser, "totals", "3 of 1,000")
    assert count_elements(browser, ".node") == 1000
    assert browser.execute_script("return document.body.scrollHeight <= innerHeight")
    assert len(cluster.run("status").stdout.splitlines()) <= 24
    cluster.run("orchestrator", "revoke-token", "screen")
    wait_for_text(browser, "login", "Sign-in failed: the bearer token is mistyped, revoked")
    assert not browser.find_element(By.ID, "fleet").is_displayed()
    inventory.write_text(original_text)
