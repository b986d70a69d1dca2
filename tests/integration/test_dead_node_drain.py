"""Nodes that return after `fhv drain` has drained them while they were dead. No orchestrator runs."""

import pytest

NAMES = ("n4", "n5")
CREATION = ("volume", "create", "new", "--kind", "block", "--size", "16M", "--owner", "n4", "--mirror", "n5")


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster(6, racks=6)
    cluster.create_volume("disk", owner="n0", mirror="n1")
    for name in NAMES:
        cluster.kill(name)
    cluster.run("drain", "--node", "n4", "--node", "n5")
    for name in NAMES:
        cluster.start(name)
    return cluster


def test_returned_nodes_get_no_volume_until_they_are_uncordoned(cluster):
    cluster.run(*CREATION, expected_status=3)
    assert [node["state"] for node in cluster.run_json("node", "list")["nodes"][4:]] == ["cordoned"] * 2
    cluster.run("node", "uncordon", *NAMES)
    cluster.run(*CREATION)
