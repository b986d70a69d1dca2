"""Announced reboots, a death during maintenance, and the failure of a host with several disks."""

import time

from fault_suite.machines import start_orchestrator
from fault_suite.pinned_volumes import list_members, run_pinned_volumes
from harness import wait_until

GRACE_SECONDS = 2
MAINTENANCE_SECONDS = 15 * GRACE_SECONDS


def is_repaired(cluster, dead_names):
    return all(len(volume["complete_copies"]) == 2 and volume["witness_confirmed"]
               and not {volume["owner"], volume["mirror"], volume["witness"]} & set(dead_names)
               for volume in cluster.scan()["volumes"])


def get_received_bytes(cluster):
    return sum(node["transfer_bytes_received"] or 0 for node in cluster.run_json("node", "list")["nodes"])


def create_short_grace_cluster(create_cluster, node_count):
    cluster = create_cluster(node_count, arguments=["--backfill-grace", f"{GRACE_SECONDS}s"])
    start_orchestrator(cluster, "--grace", f"{GRACE_SECONDS}s")
    return cluster


def test_announced_reboot_copies_nothing_and_a_drain_follows(create_cluster):
    cluster = create_short_grace_cluster(create_cluster, 5)
    with run_pinned_volumes(cluster):
        cluster.run("node", "maintenance", "n0")
        cluster.kill("n0")
        time.sleep(4 * GRACE_SECONDS)
        assert get_received_bytes(cluster) == 0
        cluster.start("n0")
        cluster.run("node", "maintenance", "n0", "--end")
        assert list_members(cluster, ["owner"]) == {"n0"}
        cluster.run("drain", "--node", "n0")


def test_node_that_dies_in_maintenance_is_replaced(create_cluster):
    cluster = create_short_grace_cluster(create_cluster, 4)
    with run_pinned_volumes(cluster):
        cluster.run("node", "maintenance", "n0")
        cluster.kill("n0")
        wait_until(lambda: is_repaired(cluster, ["n0"]), "the repair", timeout=MAINTENANCE_SECONDS + 60, interval=1)
        cluster.run("drain", "--node", "n0")


def test_drain_of_a_node_that_died_in_maintenance_does_not_wait(create_cluster):
    cluster = create_cluster(4)
    with run_pinned_volumes(cluster):
        cluster.run("node", "maintenance", "n0")
        cluster.kill("n0")
        cluster.run("drain", "--node", "n0", timeout=50)
        assert is_repaired(cluster, ["n0"])


def test_host_with_three_disks_is_no_mass_failure(create_cluster):
    cluster = create_cluster(12, racks=4, arguments=["--nodes-per-link", "3"])
    cluster.run("volume", "create", *[f"disk-{index}" for index in range(24)], "--kind", "block", "--size", "1M")
    dead_names = [node["name"] for node in cluster.run_json("node", "list")["nodes"] if node["host"] == "h0"]
    assert len(dead_names) == 3 and set(dead_names) <= list_members(cluster)
    for name in dead_names:
        cluster.kill(name)
    # A mass failure would delay the failovers by three times this grace period.
    start_orchestrator(cluster, "--grace", "60s")
    wait_until(lambda: not set(dead_names) & list_members(cluster, ["owner", "mirror"]), "the failovers", interval=0.5)
    cluster.run("drain", *[word for name in dead_names for word in ("--node", name)])
    assert is_repaired(cluster, dead_names)
