"""Nodes that do not answer are never taken for nodes that hold nothing."""

import json
import re
import signal
import time
from pathlib import Path

from fault_suite.machines import Machines, start_orchestrator
from fault_suite.pinned_volumes import ROLES
from harness import wait_until

# Longer than the timeouts of a scan, a connection attempt and an authentication.
STALL_SECONDS = 6
AUDIT_SECONDS = 3


def count_sockets(pid):
    return sum(path.is_socket() for path in Path(f"/proc/{pid}/fd").iterdir())


def test_scan_whose_own_process_stalls_asks_again(create_cluster):
    cluster = create_cluster(None)
    machines = Machines(cluster, 4, link_rate=None)
    cluster.create_volume("disk")
    machines.freeze(*machines.names)
    scan = cluster.spawn("scan", "--json")
    wait_until(lambda: count_sockets(scan.pid) >= 4, "the scan's connections", interval=0.002)
    scan.send_signal(signal.SIGSTOP)
    machines.resume(*machines.names)
    time.sleep(STALL_SECONDS)
    scan.send_signal(signal.SIGCONT)
    document = json.loads(scan.communicate(timeout=60)[0])
    assert ([volume["name"] for volume in document["volumes"]], document["unreachable"]) == (["disk"], [])
    assert document["complete"]


def test_scan_fails_without_answers_and_is_incomplete_with_few(create_cluster):
    cluster = create_cluster(None)
    machines = Machines(cluster, 4, link_rate=None)
    volume = cluster.create_volume("disk")
    members = [volume[role] for role in ("owner", "mirror", "witness")]
    machines.freeze(*machines.names)
    assert cluster.run_json("scan", expected_status=1)["error"] == "unreachable"
    machines.resume(*set(machines.names) - set(members))
    assert not cluster.scan()["complete"]
    machines.resume(*members)


def test_drain_of_a_dead_rack_fails_if_the_cluster_grew_from_that_rack(create_cluster):
    cluster = create_cluster(7, racks=1)
    old_names, new_names = ["n0", "n1", "n2"], ["n3", "n4", "n5", "n6"]
    inventory = cluster.directory / "cluster.toml"
    tables = inventory.read_text().split("[[node]]")
    for name in new_names:
        cluster.kill(name)
        cluster.erase(name)
    inventory.write_text("[[node]]".join(tables[:4]))
    cluster.create_volume("old")
    inventory.write_text("[[node]]".join(
        tables[:4] + [re.sub('rack = .*', f'rack = "new{index}"', table) for index, table in enumerate(tables[4:])]))
    for name in new_names:
        cluster.start(name)
    cluster.create_volume("new")
    for name in old_names:
        cluster.kill(name)
    cluster.run("cluster", "remove-node", "n0", expected_status=1)
    # An audit while the rack is unresponsive proves nothing either.
    start_orchestrator(cluster, "--grace", "1s")
    wait_until(lambda: not {"n0", "n1", "n2"} & set(map(cluster.get_volume("new").get, ROLES)), "the repair")
    time.sleep(AUDIT_SECONDS)
    assert "others may exist on the unreachable nodes n0, n1, n2" in cluster.run(
        "drain", "--rack", "r0", expected_status=1).stderr


def test_drain_of_a_dead_rack_succeeds_if_every_volume_is_visible_elsewhere(create_cluster):
    cluster = create_cluster(12, racks=4)
    cluster.run("volume", "create", *[f"disk-{index}" for index in range(8)], "--kind", "block", "--size", "1M")
    for name in ("n0", "n4", "n8"):
        cluster.kill(name)
    cluster.run("drain", "--rack", "r0")
    assert cluster.scan()["complete"]


def test_drain_of_a_dead_node_fails_while_a_volume_may_have_moved_there(create_cluster):
    cluster = create_cluster(6, racks=1)
    cluster.run("node", "cordon", "n3", "n4", "n5")
    cluster.create_volume("disk", owner="n0", mirror="n1")
    cluster.run("node", "uncordon", "n3", "n4", "n5")
    cluster.kill("n2")
    cluster.run("move", "disk", "--to", "n3")
    for name in ("n0", "n1", "n3"):
        cluster.kill(name)
    cluster.start("n2")
    assert "volume 'disk' may have moved" in cluster.run("drain", "--node", "n3", expected_status=1).stderr
