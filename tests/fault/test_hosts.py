"""No verb, failover or plan puts two members of a volume on one host, and the status reports what members share."""

import re
import urllib.request

import pytest

from harness import wait_until
from harness.block_writer import BlockWriter

ROLES = ("owner", "mirror", "witness")


def create_paired_cluster(create_cluster, node_count):
    """One rack, in which n0 and n1 share an address, and so a host, as do n2 and n3, and so on."""
    return create_cluster(node_count, racks=1, link_rate="1gbit", arguments=["--nodes-per-link", "2"])


def count_hosts(volume):
    return len({int(volume[role][1:]) // 2 for role in ROLES})


def create_disk(cluster, owner, mirror, witness):
    others = [node["name"] for node in cluster.run_json("node", "list")["nodes"]
              if node["name"] not in (owner, mirror, witness)]
    cluster.run("node", "cordon", *others)
    cluster.create_volume("disk", owner=owner, mirror=mirror)
    cluster.run("node", "uncordon", *others)
    return BlockWriter(cluster.start_gateway("nbd", "--retry-timeout", "60s"), "disk")


def list_causes(cluster):
    return [problem["cause"] for problem in cluster.run_json("status")["at_risk"]]


@pytest.mark.root
def test_verbs_refuse_the_host_of_the_other_copy(create_cluster):
    cluster = create_paired_cluster(create_cluster, 6)
    with create_disk(cluster, "n0", "n2", "n4"):
        for command in ("move disk --to n3", "move disk --from n2 --to n1", "move disk --to n3 --offline",
                        "verb seed disk --node n3 --generation 1",
                        "volume create other --kind file --owner n0 --mirror n1"):
            assert "host" in cluster.run(*command.split(), expected_status=3).stderr
        assert [(volume["generation"], volume["move"]) for volume in cluster.scan()["volumes"]] == [(1, None)]
        cluster.run("move", "disk", "--to", "n1")


@pytest.mark.root
def test_move_to_the_host_of_the_witness_makes_the_source_the_witness(create_cluster):
    cluster = create_paired_cluster(create_cluster, 6)
    with create_disk(cluster, "n0", "n2", "n4"):
        cluster.run("move", "disk", "--to", "n5")
        assert [cluster.wait_until_healthy("disk")[role] for role in ROLES] == ["n5", "n2", "n0"]


@pytest.mark.root
@pytest.mark.parametrize("cordoned_names, expected_mirror", [(["n1", "n4", "n5"], "n4"), (["n1", "n3", "n4"], "n5")])
def test_failover_takes_no_spare_that_shares_a_host(create_cluster, cordoned_names, expected_mirror):
    cluster = create_paired_cluster(create_cluster, 6)
    with create_disk(cluster, "n0", "n2", "n4") as writer:
        cluster.run("node", "cordon", *cordoned_names)
        cluster.kill("n0")
        writer.wait_for_progress()
        volume = cluster.get_volume("disk")
        assert (volume["owner"], volume["mirror"], count_hosts(volume)) == ("n2", expected_mirror, 3)


@pytest.mark.root
def test_drain_is_refused_if_only_two_hosts_would_be_left(create_cluster):
    cluster = create_paired_cluster(create_cluster, 6)
    with create_disk(cluster, "n0", "n2", "n4"):
        assert "different hosts" in cluster.run("drain", "--node", "n0", "--node", "n1", expected_status=1).stderr
        assert cluster.run_json("status")["node_counts"] == {"active": 6}


@pytest.mark.parametrize("sibling, expected_cause", [("n1", "owner n0 and mirror n1 share host big"),
                                                     ("n2", "owner n0 and witness n2 share host big")])
def test_shared_host_is_reported_and_repaired(create_cluster, sibling, expected_cause):
    cluster = create_cluster(4, racks=1)
    with create_disk(cluster, "n0", "n1", "n2"):
        for name in ("n0", sibling):
            cluster.run("cluster", "update-node", name, "--host", "big")
        assert list_causes(cluster) == [expected_cause]
        assert cluster.run_json("status")["shared_host_count"] == 1
        cluster.start("orchestrator")
        wait_until(lambda: cluster.run_json("status")["shared_host_count"] == 0, "the repair")
        assert sibling not in map(cluster.wait_until_healthy("disk").get, ROLES)


def test_host_is_cordoned_maintained_and_drained(create_cluster):
    cluster = create_cluster(8, racks=4, arguments=["--nodes-per-link", "2"])
    host = cluster.run_json("node", "list")["nodes"][0]["host"]
    names = [f"disk-{index}" for index in range(8)]
    cluster.run("volume", "create", *names, "--kind", "block", "--size", "64M")

    def list_nodes(roles):
        return {volume[role] for volume in cluster.scan()["volumes"] for role in roles}

    with BlockWriter(cluster.start_gateway("nbd", "--retry-timeout", "60s"), names[0]):
        assert [node["name"] for node in cluster.run_json("node", "cordon", "--host", host)["nodes"]] == ["n0", "n4"]
        cluster.run("node", "uncordon", "--host", host)
        assert cluster.run_json("status")["node_counts"] == {"active": 8}
        cluster.run("node", "maintenance", "--host", host)
        assert not {"n0", "n4"} & list_nodes(ROLES[:2])
        cluster.run("node", "maintenance", "--host", host, "--end")
        assert {"n0", "n4"} <= list_nodes(ROLES[:2])
        cluster.run("drain", "--host", host)
        assert not {"n0", "n4"} & list_nodes(ROLES)
    assert "h9" in cluster.run("drain", "--host", "h9", expected_status=3).stderr
    cluster.run("drain", "--host", host, "--rack", "r0", expected_status=2)
    cluster.run("node", "maintenance", expected_status=2)


def read_gauge(cluster, name):
    with urllib.request.urlopen(cluster.get_process("orchestrator")["url"] + "/metrics") as response:
        match = re.search(rf"^{name} (\d+)$", response.read().decode(), re.MULTILINE)
    return match and int(match[1])


def test_shared_rack_is_at_risk(create_cluster):
    cluster = create_cluster(4, racks=2, orchestrator=True)
    cluster.create_volume("disk", owner="n0", mirror="n1")
    wait_until(lambda: len(causes := list_causes(cluster)) == 1 and "share rack r" in causes[0], "the report", 10)
    wait_until(lambda: read_gauge(cluster, "fhv_fleet_volumes_sharing_rack") == 1, "the gauge")
    assert read_gauge(cluster, "fhv_fleet_volumes_at_risk") == 1


def test_volumes_are_at_risk_if_every_node_is_down(create_cluster):
    cluster = create_cluster(3, orchestrator=True)
    cluster.create_volume("disk")
    for name in ("n0", "n1", "n2"):
        cluster.kill(name)
    assert re.search(r"At risk +unknown", cluster.run("status").stdout)
    status = cluster.run_json("status")
    assert status["at_risk_count"] == 1 and not status["complete"]
    wait_until(lambda: read_gauge(cluster, "fhv_fleet_view_incomplete") == 1, "the gauge")
    assert read_gauge(cluster, "fhv_fleet_volumes_at_risk") == 1
