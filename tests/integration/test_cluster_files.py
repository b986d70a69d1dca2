"""Nodes and operators whose cluster.toml, credential.toml or data directory is not the cluster's."""

import shutil

import pytest

from harness import reserve_port
from harness.drain_api import DrainApi

REFUSED = 3
ROTATION_STEPS = ("add", "activate", "retire")


def create_workstation(cluster):
    directory = cluster.root / "workstation"
    directory.mkdir()
    for name in ("cluster.toml", "credential.toml"):
        shutil.copy(cluster.directory / name, directory)
    return directory


def replace_node_file(cluster, source):
    shutil.copy(source, cluster.root / "new")
    (cluster.root / "new").replace(cluster.directory / source.name)


def set_stale_address(cluster, workstation, name):
    cluster.run("cluster", "update-node", name, "--address", f"127.0.0.1:{reserve_port()}", "--cluster", workstation)


def test_drain_cordons_running_nodes_with_stale_addresses(create_cluster):
    cluster = create_cluster(6, racks=6)
    cluster.create_volume("disk", owner="n0", mirror="n1")
    workstation = create_workstation(cluster)
    for name in ("n4", "n5"):
        set_stale_address(cluster, workstation, name)
    cluster.run("drain", "--node", "n4", "--node", "n5", "--cluster", workstation)
    nodes = cluster.run_json("node", "list")["nodes"]
    assert [node["name"] for node in nodes if node["state"] != "active"] == ["n4", "n5"]


def test_rotation_fails_for_a_running_node_with_a_stale_address(cluster):
    workstation = create_workstation(cluster)
    set_stale_address(cluster, workstation, "n3")
    failure = cluster.run("credential", "rotate", "add", "--cluster", workstation, expected_status=1)
    assert "n3 answers its peers" in failure.stderr


def test_changes_of_a_rack_or_host_fail_if_the_inventory_lacks_one_of_its_nodes(create_cluster):
    cluster = create_cluster(5, racks=4)
    for name in ("n0", "n4"):
        cluster.run("cluster", "update-node", name, "--host", "shared")
    cluster.run("cluster", "check")
    cluster.run("drain", "--rack", "r0")
    workstation = create_workstation(cluster)
    shutil.copy(cluster.directory / "cluster.secret", workstation)
    cluster.run("cluster", "remove-node", "n4", "--force", "--cluster", workstation)
    for command in ("drain --rack r0 --pause", "drain --rack r0 --resume", "drain --host shared --cancel",
                    "node uncordon --rack r0", "node maintenance --host shared --end"):
        assert "its node 'n4'" in cluster.run(*command.split(), "--cluster", workstation, expected_status=1).stderr
    api = DrainApi(cluster, "--cluster", workstation)
    assert api.send_request("PATCH", "rack/r0", {"paused": True})[0] == 503
    assert api.send_request("DELETE", "rack/r0")[0] == 503
    cluster.run("drain", "--node", "n0", "--cancel", "--cluster", workstation)


def test_intent_does_not_change_the_node_that_took_over_an_address(cluster):
    workstation = create_workstation(cluster)
    inventory = workstation / "cluster.toml"
    inventory.write_text(inventory.read_text().replace('name = "n0"', 'name = "removed"'))
    assert cluster.run("node", "cordon", "removed", "--cluster", workstation, expected_status=None).returncode != 0
    assert {node["state"] for node in cluster.run_json("node", "list")["nodes"]} == {"active"}


def test_check_reports_a_file_that_a_node_ignores(cluster):
    workstation = create_workstation(cluster)
    (cluster.directory / "cluster.toml").write_text("version = unquoted\n")
    try:
        nodes = cluster.run_json("cluster", "check", "--cluster", workstation, expected_status=1)["nodes"]
    finally:
        replace_node_file(cluster, workstation / "cluster.toml")
    assert ["cluster.toml" in node["error"] for node in nodes] == [True] * 4
    cluster.run("cluster", "check")


def test_node_keeps_its_credential_when_a_tenant_credential_replaces_it(cluster):
    cluster.create_volume("disk", owner="n0", mirror="n1")
    workstation = create_workstation(cluster)
    cluster.run("credential", "create", "tenant", "--volume", "disk", "--output", cluster.root / "tenant")
    replace_node_file(cluster, cluster.root / "tenant" / "credential.toml")
    try:
        cluster.run("cluster", "check", "--cluster", workstation, expected_status=1)
        cluster.run("move", "disk", "--to", "n3", "--cluster", workstation, timeout=60)
    finally:
        replace_node_file(cluster, workstation / "credential.toml")


def test_rotation_is_refused_by_nodes_that_refuse_the_key(cluster):
    workstation = create_workstation(cluster)
    for step in ROTATION_STEPS[:2]:
        cluster.run("credential", "rotate", step, "--force", "--cluster", workstation)
    cluster.run("credential", "rotate", "retire", "--cluster", workstation, expected_status=REFUSED)


def test_rotation_checks_unlisted_nodes(cluster):
    workstation = create_workstation(cluster)
    cluster.run("cluster", "remove-node", "n3", "--force", "--cluster", workstation)
    cluster.run("credential", "rotate", "add", "--cluster", workstation)
    refusal = cluster.run("credential", "rotate", "activate", "--cluster", workstation, expected_status=REFUSED)
    assert "n0, n1, n2, n3" in refusal.stderr


def test_rotation_tolerates_only_a_minority_of_unreachable_nodes(cluster):
    cluster.kill("n0")
    cluster.run("credential", "rotate", "add")
    cluster.run("cluster", "down")
    assert "did not answer" in cluster.run("credential", "rotate", "activate", expected_status=1).stderr


def test_node_refuses_the_data_directory_of_another_cluster(create_cluster):
    primary, standby = create_cluster(3), create_cluster(3)
    standby.create_volume("disk")
    standby.run("cluster", "down")
    primary.kill("n0")
    command = ("node", "run", "--name", "n0", "--data-directory", standby.get_process("n0")["data_directory"])
    assert "another cluster" in primary.run(*command, expected_status=1, timeout=30).stderr


@pytest.mark.parametrize("is_down_during_rotation", [False, True])
def test_node_accepts_its_data_directory_after_a_rotation(cluster, is_down_during_rotation):
    cluster.create_volume("disk", owner="n0")
    if is_down_during_rotation:
        cluster.kill("n0")
    for step in ROTATION_STEPS:
        cluster.run("credential", "rotate", step)
    if not is_down_during_rotation:
        cluster.run("cluster", "down")
    cluster.start("n0")
    assert "n0" not in cluster.scan()["unreachable"]
