"""Outdated copies of cluster.toml, a slow name server, and hosts with two addresses."""

import re
import shutil
import socket
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

import pytest

from fault_suite.machines import start_orchestrator
from fault_suite.pinned_volumes import BUSY_NAMES, get_highest_generation, list_members, run_pinned_volumes
from harness import wait_until
from harness.block_writer import BlockWriter

# An orchestrator scans and acts several times in this period.
OBSERVATION_SECONDS = 8


def write_stale_inventory(cluster, directory, *missing_names):
    tables = (cluster.directory / "cluster.toml").read_text().split("[[node]]")
    (directory / "cluster.toml").write_text(
        "[[node]]".join(table for table in tables if not any(f'"{name}"' in table for name in missing_names)))


def create_stale_directory(cluster, *missing_names):
    directory = cluster.root / "stale"
    directory.mkdir()
    shutil.copy(cluster.directory / "credential.toml", directory)
    write_stale_inventory(cluster, directory, *missing_names)
    return directory


def test_tenant_follows_a_drain_to_a_node_that_its_inventory_lacks(cluster):
    directory = cluster.root / "tenant"
    volume_options = [word for name in ("busy-0", "busy-1", "idle-0", "idle-1") for word in ("--volume-name", name)]
    cluster.run("credential", "create", "tenant", *volume_options, "--output", directory)
    write_stale_inventory(cluster, directory, "n3")
    with run_pinned_volumes(cluster, "--cluster", directory) as writers:
        cluster.run("move", BUSY_NAMES[0], "--to", "n3")
        cluster.run("drain", "--node", "n0")
        for writer in writers:
            writer.wait_for_progress()
    assert any("cluster.toml lacks node 'n3'" in path.read_text() for path in cluster.log_directory.glob("nbd-*.log"))


def test_stale_inventory_hides_no_volume_that_is_only_on_new_nodes(create_cluster):
    cluster = create_cluster(6)
    cluster.run("node", "cordon", "n0", "n1", "n2")
    cluster.create_volume("disk")
    cluster.run("node", "uncordon", "n0", "n1", "n2")
    directory = create_stale_directory(cluster, "n3", "n4", "n5")
    with BlockWriter(cluster.start_gateway("nbd", "--retry-timeout", "60s", "--cluster", directory), "disk"):
        volumes = cluster.run_json("scan", "--cluster", directory)["volumes"]
        assert [(volume["name"], volume["state"]) for volume in volumes] == [("disk", "attached")]
        refusal = cluster.run_json("volume", "create", "disk", "--kind", "file", "--cluster", directory,
                                   expected_status=3)
        assert refusal["error"] == "exists"


def test_orchestrators_with_different_inventories_change_nothing(create_cluster):
    cluster = create_cluster(4, racks=3)
    with run_pinned_volumes(cluster):
        directory = create_stale_directory(cluster, "n2")
        start_orchestrator(cluster, "--grace", "2s")
        start_orchestrator(cluster, "--grace", "2s", "--cluster", directory)
        time.sleep(OBSERVATION_SECONDS)
        assert get_highest_generation(cluster) == 1


def test_drain_with_a_stale_inventory_sees_the_unlisted_member(cluster):
    with run_pinned_volumes(cluster):
        directory = create_stale_directory(cluster, "n1")
        assert {volume["state"] for volume in cluster.run_json("scan", "--cluster", directory)["volumes"]} == {
            "attached"}
        cluster.run("drain", "--node", "n0", "--cluster", directory, timeout=60)
        assert list_members(cluster) == {"n1", "n2", "n3"}


def test_drain_of_a_rack_fails_if_the_inventory_lacks_one_of_its_nodes(create_cluster):
    cluster = create_cluster(8, racks=4)
    with run_pinned_volumes(cluster):
        directory = create_stale_directory(cluster, "n2")
        result = cluster.run("drain", "--rack", "r2", "--cluster", directory, expected_status=1)
        assert "its node 'n2' is missing from this cluster.toml" in result.stderr


def test_cordon_of_a_rack_fails_if_the_inventory_lacks_one_of_its_nodes(create_cluster):
    cluster = create_cluster(8, racks=4)
    directory = create_stale_directory(cluster, "n2")
    result = cluster.run("node", "cordon", "--rack", "r2", "--cluster", directory, expected_status=1)
    assert "its node 'n2' is missing from this cluster.toml" in result.stderr
    cluster.run("node", "cordon", "--rack", "r1", "--cluster", directory)
    assert [node["name"] for node in cluster.run_json("node", "list")["nodes"] if node["cordoned"]] == ["n1", "n5"]


def create_resolver_environment(cluster, resolver_name):
    """Returns an environment whose inventory has host names, and which preloads the mock `resolver_name`."""
    library = cluster.root / f"{resolver_name}.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name(f"{resolver_name}.c")],
                   check=True)
    inventory = cluster.directory / "cluster.toml"
    directory = create_stale_directory(cluster)
    (directory / "cluster.toml").write_text(
        re.sub(r'(name = "(\w+)"\naddress = ")[^:]+', r"\1\2.fhv.invalid", inventory.read_text()))
    return {**cluster.environment, "FHV_CLUSTER": str(directory), "LD_PRELOAD": str(library),
            "RESOLVED_ADDRESS": cluster.get_process("n0")["address"].partition(":")[0],
            "ASAN_OPTIONS": cluster.environment.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"}


@pytest.mark.parametrize("drops_packets", [False, True])
def test_node_is_reached_at_the_second_address_of_its_host(cluster, drops_packets):
    first_address = "127.0.0.2"
    environment = {**create_resolver_environment(cluster, "multihomed_resolver"), "FIRST_ADDRESS": first_address}
    with ExitStack() as sockets:
        for node in cluster.run_json("cluster", "ps")["nodes"] if drops_packets else []:
            # A listener whose queue is full drops each SYN.
            address = (first_address, int(node["address"].partition(":")[2]))
            sockets.enter_context(socket.create_server(address, backlog=0))
            sockets.enter_context(socket.create_connection(address))
        assert cluster.run_json("scan", env=environment)["unreachable"] == []


def test_slow_name_server_delays_no_failover_and_stops_no_drain(create_cluster):
    cluster = create_cluster(5)
    # The commands that set the test up keep the numeric addresses, since each would wait for its first lookup.
    slow_environment = create_resolver_environment(cluster, "slow_resolver")
    nodes = {}
    for node in cluster.run_json("cluster", "ps")["nodes"]:
        cluster.kill(node["name"])
        with (cluster.log_directory / f"{node['name']}.log").open("ab") as log:
            nodes[node["name"]] = cluster.spawn("node", "run", "--name", node["name"], "--data-directory",
                                                node["data_directory"], env=slow_environment, stdout=log, stderr=log)
    wait_until(lambda: not cluster.scan()["unreachable"], "the start of the nodes")
    with run_pinned_volumes(cluster) as writers:
        nodes["n0"].kill()
        for writer in writers:
            writer.wait_for_progress()
        cluster.run("drain", "--node", "n0", env=slow_environment, timeout=60)
        assert "n0" not in list_members(cluster)
