"""An import that is interrupted after it has written to the nodes takes effect either whole or not at all."""

import signal

import pytest

from harness import wait_until
from harness.model_disk import MIB, ModelDisk, assert_content, import_stream, list_snapshot_names, start_import

SIZE = 32 * MIB
WITHHELD_SIZE = 2 * MIB


@pytest.fixture(params=[0, 7 * MIB], ids=["whole", "sharded"])
def disk(request, cluster):
    disk = ModelDisk(cluster, cluster.start_gateway("nbd", "--retry-timeout", "60s"), SIZE, shard_size=request.param)
    disk.modify([(0, SIZE - MIB)])
    disk.create_snapshot("a")
    disk.modify([(MIB, SIZE - MIB)], [(0, MIB)])
    disk.create_snapshot("b")
    disk.full_path, disk.increment_path = disk.export_stream("a"), disk.export_stream("b", "a")
    cluster.run("volume", "delete", disk.name, "--force")
    wait_until(lambda: count_allocated_bytes(cluster) == 0, "the source to be freed")
    return disk


def count_allocated_bytes(cluster):
    return sum(node["allocated_bytes"] for node in cluster.run_json("node", "list")["nodes"])


def start_partial_import(cluster, path):
    """Returns the importer, which waits for the end of the stream, once both copies have stored much of it."""
    initial_bytes = count_allocated_bytes(cluster)
    importer = start_import(cluster, "copy")
    importer.stdin.write(path.read_bytes()[:-WITHHELD_SIZE])
    wait_until(lambda: count_allocated_bytes(cluster) > initial_bytes + 48 * MIB, "the nodes to store the data")
    return importer


def finish_import(importer, path):
    """Returns the exit status."""
    print(importer.communicate(path.read_bytes()[-WITHHELD_SIZE:], timeout=120))
    return importer.returncode


def assert_state(disk, snapshot_names):
    assert_content(disk.gateway, "copy", disk.snapshots[snapshot_names[-1]])
    assert list_snapshot_names(disk.cluster, "copy") == list(snapshot_names)
    for name in snapshot_names:
        assert_content(disk.gateway, f"copy@{name}", disk.snapshots[name])
    disk.cluster.wait_until_healthy("copy")
    disk.cluster.run("verify", "copy")


def restart_nodes(cluster):
    names = [node["name"] for node in cluster.run_json("cluster", "ps")["nodes"]]
    for name in names:
        cluster.kill(name)
    cluster.start_all()


def test_killed_full_import_creates_nothing(cluster, disk):
    importer = start_partial_import(cluster, disk.full_path)
    assert cluster.get_volume("copy") is None
    importer.kill()
    assert cluster.get_volume("copy") is None
    import_stream(cluster, "copy", disk.full_path)
    assert_state(disk, "a")


def test_full_import_fails_if_the_nodes_restart_and_survives_once_it_has_ended(cluster, disk):
    importer = start_partial_import(cluster, disk.full_path)
    restart_nodes(cluster)
    assert finish_import(importer, disk.full_path) == 1
    wait_until(lambda: count_allocated_bytes(cluster) == 0, "the partial copies to be freed")
    assert cluster.get_volume("copy") is None
    import_stream(cluster, "copy", disk.full_path)
    restart_nodes(cluster)
    assert_state(disk, "a")


@pytest.mark.parametrize("restarts_nodes", [False, True])
def test_killed_increment_is_rolled_back_by_the_nodes(cluster, disk, restarts_nodes):
    import_stream(cluster, "copy", disk.full_path)
    start_partial_import(cluster, disk.increment_path).kill()
    if restarts_nodes:
        restart_nodes(cluster)
    assert_state(disk, "a")
    import_stream(cluster, "copy", disk.increment_path)
    assert_state(disk, "ab")


def test_paused_importer_cannot_write_after_its_timeout(cluster, disk):
    import_stream(cluster, "copy", disk.full_path)
    importer = start_partial_import(cluster, disk.increment_path)
    importer.send_signal(signal.SIGSTOP)
    assert_state(disk, "a")
    importer.send_signal(signal.SIGCONT)
    assert finish_import(importer, disk.increment_path) == 3
    assert_state(disk, "a")


def test_running_increment_excludes_other_changes_and_survives_a_failover(cluster, disk):
    import_stream(cluster, "copy", disk.full_path)
    importer = start_partial_import(cluster, disk.increment_path)
    assert "another import" in import_stream(cluster, "copy", disk.increment_path, expected_status=3).stderr
    for verb, name in [("create", "c"), ("restore", "a"), ("delete", "a")]:
        refusal = cluster.run_json("snapshot", verb, f"copy@{name}", expected_status=3)
        assert refusal["error"] == "busy" and "import of 'copy@b'" in refusal["message"]
    assert_content(disk.gateway, "copy@a", disk.snapshots["a"])
    cluster.restart(cluster.get_volume("copy")["owner"])
    assert finish_import(importer, disk.increment_path) == 0
    assert_state(disk, "ab")
