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


@pytest.mark.parametrize("is_uncordoned", [False, True])
def test_returned_nodes_are_no_spares_until_they_are_uncordoned(cluster, is_uncordoned):
    cluster.run("node", "cordon", "n2", "n3")
    if is_uncordoned:
        cluster.run("node", "uncordon", *NAMES)
    generation = cluster.wait_until_healthy("disk")["generation"]
    cluster.run("verb", "failover", "disk", "--node", "n1", "--generation", str(generation))
    history = cluster.run_json("volume", "history", "disk")["history"]
    assert any(entry["mirror"] in NAMES for entry in history) == is_uncordoned


def test_returned_node_gets_no_move_until_it_is_uncordoned(cluster):
    cluster.run("move", "disk", "--to", "n4", expected_status=3)
    cluster.run("node", "uncordon", "n4")
    cluster.run("move", "disk", "--to", "n4")
