"""Placement, drains and evictions on nodes that are small enough to fill, while tenants write."""

import collections
import contextlib
import os
import re
import time

import pytest

from harness import wait_until
from harness.block_writer import BlockWriter, connect_nbd

MIB = 1 << 20
ROLES = ("owner", "mirror", "witness")


def write_data(gateway, name, byte_count):
    handle = connect_nbd(gateway, name)
    for offset in range(0, byte_count, MIB):
        handle.pwrite(os.urandom(MIB), offset)


def set_capacity(cluster, name, capacity):
    data_directory = cluster.get_process(name)["data_directory"]
    cluster.run("cluster", "stop", name)
    with open(cluster.log_directory / f"{name}.log", "a") as log:
        cluster.spawn("node", "run", "--name", name, "--data-directory", data_directory, "--capacity", capacity,
                      stdout=log, stderr=log)
    wait_until(lambda: not cluster.scan()["unreachable"], f"{name} to start")


def list_nodes(cluster):
    return {node["name"]: node for node in cluster.run_json("node", "list")["nodes"]}


def list_members(cluster):
    return {volume["name"]: [volume[key] for key in ("generation", "move", *ROLES)]
            for volume in cluster.scan()["volumes"]}


def test_drain_fills_unequal_nodes_alike(create_cluster):
    cluster = create_cluster(5, arguments=["--capacity", "512M"])
    for name in ("n3", "n4"):
        set_capacity(cluster, name, "128M")
    gateway = cluster.start_gateway("nbd", "--retry-timeout", "60s")
    # Every node holds 25% of its capacity.
    pairs = [("n0", "n1"), ("n0", "n2")] * 16 + [("n1", "n2")] * 8 + [("n1", "n3"), ("n2", "n4")] * 8
    for index, (owner, mirror) in enumerate(pairs):
        cluster.run("volume", "create", f"disk-{index}", "--kind=block", "--size=4M", "--owner", owner,
                    "--mirror", mirror)
        write_data(gateway, f"disk-{index}", 4 * MIB)
    with BlockWriter(gateway, "disk-0"):
        cluster.run("drain", "--node", "n0")
    fills = [node["allocated_bytes"] / node["capacity_bytes"] for name, node in list_nodes(cluster).items()
             if name != "n0"]
    print("fills:", fills)
    assert max(fills) - min(fills) < 0.12


@pytest.mark.parametrize("batch_size", [1, 50])
def test_new_disks_do_not_all_go_to_the_empty_node(create_cluster, batch_size):
    cluster = create_cluster(5)
    gateway = cluster.start_gateway("nbd")
    names = [f"old-{index}" for index in range(64)]
    cluster.run("node", "cordon", "n4")
    cluster.run("volume", "create", *names, "--kind=block", "--size=4M")
    cluster.run("node", "uncordon", "n4")
    for name in names:
        write_data(gateway, name, 4 * MIB)
    for start in range(0, 50, batch_size):
        cluster.run("volume", "create", *(f"new-{start + index}" for index in range(batch_size)), "--kind=block",
                    "--size=40G")
    counts = collections.Counter(volume[role] for volume in cluster.scan()["volumes"] for role in ROLES[:2]
                                 if volume["name"].startswith("new"))
    print("copies:", counts)
    assert all(17 <= counts[f"n{index}"] <= 23 for index in range(5))


def test_drain_that_cannot_fit_is_refused_until_a_node_is_added(create_cluster):
    cluster = create_cluster(4, arguments=["--capacity", "256M"])
    gateway = cluster.start_gateway("nbd", "--retry-timeout", "60s")
    pairs = [("n0", "n1"), ("n1", "n2"), ("n2", "n3"), ("n3", "n0")] * 5
    for index, (owner, mirror) in enumerate(pairs):
        cluster.run("volume", "create", f"disk-{index}", "--kind=block", "--size=17M", "--owner", owner,
                    "--mirror", mirror)
        write_data(gateway, f"disk-{index}", 17 * MIB)
    members = list_members(cluster)
    with BlockWriter(gateway, "disk-0"):
        for option in ([], ["--dry-run"]):
            refusal = cluster.run_json("drain", "--node", "n0", *option, expected_status=3)
            assert refusal["error"] == "no_space" and refusal["missing_bytes"] >= 17 * MIB
        message = cluster.run("drain", "--node", "n0", expected_status=3).stderr
        assert re.search(r"MiB \(\d+ bytes\) of space is missing", message)
        assert list_members(cluster) == members
        assert cluster.run_json("status")["node_counts"] == {"active": 4}

        cluster.start_all(5)
        cluster.run("drain", "--node", "n0")
    for node in list_nodes(cluster).values():
        assert node["free_bytes"] > 0.08 * (node["allocated_bytes"] + node["free_bytes"])


def test_drain_of_one_of_three_racks_needs_the_option(create_cluster):
    cluster = create_cluster(6, racks=3, orchestrator=True)
    names = [f"disk-{index}" for index in range(6)]
    cluster.run("volume", "create", *names, "--kind", "block", "--size", "64M")
    gateway = cluster.start_gateway("nbd", "--retry-timeout", "60s")
    members = list_members(cluster)
    with contextlib.ExitStack() as stack:
        for name in names:
            stack.enter_context(BlockWriter(gateway, name, MIB))
        assert "--allow-shared-rack" in cluster.run("drain", "--rack", "r0", expected_status=3).stderr
        assert list_members(cluster) == members
        assert cluster.run_json("status")["node_counts"] == {"active": 6}

        assert cluster.run_json("drain", "--node", "n0")["shared_rack_count"] == 0
        assert "At risk: 6 " in cluster.run("drain", "--rack", "r0", "--allow-shared-rack").stdout
        status = cluster.run_json("status")
        assert status["at_risk_count"] == status["shared_rack_count"] == 6

        cluster.run("node", "uncordon", "--rack", "r0")
        wait_until(lambda: cluster.run_json("status")["at_risk_count"] == 0, "the racks to be separated")


def test_neighbours_are_moved_before_a_growing_disk_fills_their_node(create_cluster):
    cluster = create_cluster(6, orchestrator=True, arguments=["--capacity", "256M"])
    gateway = cluster.start_gateway("nbd", "--retry-timeout", "60s")
    cluster.create_volume("growing", size="1G", owner="n0", mirror="n1")
    names = [f"neighbour-{index}" for index in range(4)]
    with contextlib.ExitStack() as stack:
        for index, name in enumerate(names):
            cluster.create_volume(name, owner="n0", mirror=f"n{2 + index}")
            write_data(gateway, name, 30 * MIB)
            stack.enter_context(BlockWriter(gateway, name, MIB))
        handle = connect_nbd(gateway, "growing")
        for offset in range(0, 150 * MIB, MIB):
            handle.pwrite(os.urandom(MIB), offset)
            time.sleep(0.15)
        wait_until(lambda: all(volume["move"] is None for volume in cluster.scan()["volumes"]), "the moves to end")
    for name in ("growing", *names):
        assert sum(entry["cause"] == "move" for entry in cluster.run_json("volume", "history", name)["history"]) <= 1
