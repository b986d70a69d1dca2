"""Drains of dead nodes that were requested through the API."""

import pytest

from harness import wait_until
from harness.drain_api import DrainApi

TARGET = "node/n5"


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster(6, racks=6)
    cluster.create_volume("disk", owner="n3", mirror="n4")
    cluster.kill("n5")
    return cluster


@pytest.fixture
def api(cluster):
    """An orchestrator that has drained the dead node n5."""
    api = DrainApi(cluster)
    assert api.send_request("PUT", TARGET)[0] == 202
    wait_until(lambda: api.get_state(TARGET) == "drained", "the end of the drain")
    return api


def stop_orchestrator(api):
    api.process.kill()
    api.process.wait()


def is_node_active(cluster):
    return cluster.run_json("node", "list")["nodes"][5]["state"] == "active"


def test_returning_node_gets_its_drain_from_another_orchestrator(cluster, api):
    stop_orchestrator(api)
    cluster.start("n5")
    successor = DrainApi(cluster)
    wait_until(lambda: successor.get_state(TARGET) == "drained", "the drain of the returned node", timeout=30)
    assert not is_node_active(cluster)


def test_drain_is_not_reported_after_an_uncordon_and_can_be_requested_again(cluster, api):
    cluster.run("node", "uncordon", "n5", expected_status=1)
    assert api.get_state(TARGET) == "none"
    assert api.send_request("PUT", TARGET)[0] == 202
    wait_until(lambda: api.get_state(TARGET) == "drained", "the end of the second drain")


def test_drain_is_not_reported_after_a_command_has_cancelled_it(cluster, api):
    cluster.start("n5")
    cluster.run("drain", "--node", "n5")
    cluster.run("drain", "--node", "n5", "--cancel")
    cluster.kill("n5")
    assert api.get_state(TARGET) == "none"


def test_peer_that_missed_the_cancellation_does_not_revive_the_drain(cluster, api):
    stop_orchestrator(api)
    cluster.kill("n0")
    cluster.run("drain", "--node", "n5", "--cancel", expected_status=1)
    cluster.start("n0")
    assert DrainApi(cluster).get_state(TARGET) == "none"


def test_drain_is_reported_after_the_returned_node_is_switched_off(cluster, api):
    cluster.pause("n0")  # The query of this holder delays the cordon of n5 beyond the API's next check.
    cluster.start("n5")
    wait_until(lambda: cluster.run_json("node", "list")["nodes"][5]["draining"], "the cordon of n5")
    cluster.resume("n0")
    wait_until(lambda: api.get_state(TARGET) == "drained", "the drain of the returned node")
    cluster.kill("n5")
    assert api.get_state(TARGET) == "drained"
