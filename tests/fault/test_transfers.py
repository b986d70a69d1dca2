"""Moves that meet a slow link, a crash or a small disk. Initially n0 is owner, n1 mirror and n2 witness."""

import os
import time

import pytest

from fault_suite.workload import RECOVERY_TIMEOUT_SECONDS
from harness import wait_until

pytestmark = pytest.mark.root
MEBIBYTE = 1 << 20
BULK_OFFSET = 16 * MEBIBYTE


def write_bulk_data(workload, byte_count):
    for _, client in workload.clients.values():
        for offset in range(0, byte_count, MEBIBYTE):
            client.handle.pwrite(os.urandom(MEBIBYTE), BULK_OFFSET + offset)


def list_nodes(cluster):
    return {node["name"]: node for node in cluster.run_json("node", "list")["nodes"]}


def test_transfer_resumes_after_a_crash_of_its_destination(create_machines):
    machines, workload = create_machines(kinds=["block"], key_count=1)
    cluster, byte_count = machines.cluster, 32 * MEBIBYTE
    write_bulk_data(workload, byte_count)
    machines.throttle(["n3"], "40mbit")
    volume = cluster.get_volume("volume-0")
    cluster.run("verb", "seed", "volume-0", "--node", "n3", "--generation", volume["generation"], "--move-id", "m")
    wait_until(lambda: cluster.get_volume("volume-0")["move"]["copied_bytes"] >= 0.9 * byte_count, "90% of the copy")
    machines.kill("n3")
    machines.start("n3")
    wait_until(lambda: cluster.get_volume("volume-0")["move"]["phase"] == "ready", "the end of the copy")
    assert sum(node["transfer_bytes_sent"] for node in list_nodes(cluster).values()) < 1.5 * byte_count
    generation = cluster.get_volume("volume-0")["generation"]
    cluster.run("verb", "handoff", "volume-0", "--node", "n0", "--generation", generation, "--move-id", "m")
    workload.assert_promises()


def test_destination_refuses_moves_that_fit_only_one_at_a_time(create_machines):
    machines, workload = create_machines(kinds=["block"] * 3, key_count=1, disk_names=["n3"], disk_size=128 * MEBIBYTE)
    cluster = machines.cluster
    write_bulk_data(workload, int(0.6 * list_nodes(cluster)["n3"]["free_bytes"]))
    seeds = [cluster.spawn("verb", "seed", name, "--node", "n3", "--generation", volume["generation"],
                           "--move-id", name) for name, volume in workload.scan_volumes().items()]
    assert sorted(seed.wait() for seed in seeds) == [0, 3, 3]
    [volume] = [volume for volume in workload.scan_volumes().values() if volume["move"]]
    wait_until(lambda: cluster.get_volume(volume["name"])["move"]["phase"] == "ready", "the end of the copy")
    cluster.run("verb", "handoff", volume["name"], "--node", "n0", "--generation", volume["generation"], "--move-id",
                volume["name"])
    workload.assert_promises()


def get_copied_bytes(cluster, node_name):
    return list_nodes(cluster)[node_name]["allocated_bytes"]


def start_slow_drain(create_machines, byte_count):
    """Drains the mirror n1 to n3, which is the only node that may take its copy."""
    machines, workload = create_machines(kinds=["block"], key_count=4)
    machines.cluster.run("node", "cordon", "n2")
    write_bulk_data(workload, byte_count)
    machines.throttle(["n3"], "200mbit")
    return machines, workload, machines.cluster.spawn("drain", "--node", "n1")


def assert_drain_copied_once(cluster, workload, byte_count):
    nodes = list_nodes(cluster)
    assert nodes["n1"]["owner_count"] + nodes["n1"]["mirror_count"] == 0
    assert sum(node["transfer_bytes_sent"] for node in nodes.values()) < 1.3 * byte_count
    workload.assert_no_tenant_error()
    workload.assert_promises()


def test_drain_resumes_after_each_freeze_of_its_only_destination(create_machines):
    byte_count = 120 * MEBIBYTE
    machines, workload, drain = start_slow_drain(create_machines, byte_count)
    with workload:
        for copied_bytes in (40 * MEBIBYTE, 80 * MEBIBYTE):
            wait_until(lambda: get_copied_bytes(machines.cluster, "n3") >= copied_bytes, f"{copied_bytes} copied bytes")
            machines.freeze("n3")
            time.sleep(6)
            machines.resume("n3")
        assert drain.wait(RECOVERY_TIMEOUT_SECONDS) == 0
    assert_drain_copied_once(machines.cluster, workload, byte_count)
