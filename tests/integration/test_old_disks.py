"""A node notices that its data directory is an earlier image, although no other node can tell it (R28)."""

import shutil

import nbd
import pytest

from harness import wait_until
from harness.block_writer import connect_nbd

BLOCK_SIZE = 4096
COPY_NAMES = ("n0", "n1")


def save_images(cluster, names=COPY_NAMES, label="old"):
    for name in names:
        directory = cluster.get_process(name)["data_directory"]
        cluster.pause(name)
        shutil.copytree(directory, cluster.root / f"{label}-{name}")
        cluster.resume(name)


def kill_nodes(cluster, names):
    """No node of `names` outlasts another, so none can fail over."""
    for name in names:
        cluster.pause(name)
    for name in names:
        cluster.kill(name)


def start_from_images(cluster, names=COPY_NAMES, label="old"):
    for name in names:
        cluster.erase(name)
        shutil.move(cluster.root / f"{label}-{name}", cluster.get_process(name)["data_directory"])
        cluster.start(name)


def write_block(cluster, fill):
    """The gateway ends afterwards, so it cannot report the write (R20)."""
    gateway = cluster.start_gateway("nbd", "--retry-timeout", "60s")
    handle = connect_nbd(gateway, "disk")
    handle.pwrite(fill * BLOCK_SIZE, 0)
    gateway.kill()


def read_block(cluster):
    return connect_nbd(cluster.start_gateway("nbd", "--retry-timeout", "60s"), "disk").pread(BLOCK_SIZE, 0)


def create_disk_with_images(create_cluster, node_count):
    cluster = create_cluster(node_count)
    cluster.create_volume("disk", owner="n0", mirror="n1")
    write_block(cluster, b"a")
    save_images(cluster)
    return cluster


def wait_for_reported_loss(cluster):
    wait_until(lambda: (cluster.get_volume("disk") or {}).get("lost_writes"), "the report of lost writes")


def test_one_old_disk_catches_up_by_itself(create_cluster):
    cluster = create_disk_with_images(create_cluster, 3)
    write_block(cluster, b"b")
    kill_nodes(cluster, COPY_NAMES)
    start_from_images(cluster, ["n0"])
    cluster.start("n1")
    assert read_block(cluster) == b"b" * BLOCK_SIZE
    assert "the data directory is outdated: the position file" in cluster.read_log("n0")
    assert "outdated" not in cluster.read_log("n1")


@pytest.mark.parametrize("returns_current_disk", [False, True])
def test_two_old_disks_report_a_write_that_the_witness_missed(create_cluster, returns_current_disk):
    cluster = create_disk_with_images(create_cluster, 3)
    cluster.kill("n2")
    write_block(cluster, b"b")
    save_images(cluster, ["n1"], "current")
    kill_nodes(cluster, COPY_NAMES)
    start_from_images(cluster)
    cluster.start("n2")
    wait_for_reported_loss(cluster)
    if returns_current_disk:
        kill_nodes(cluster, COPY_NAMES)
        start_from_images(cluster, ["n1"], "current")
        cluster.start("n0")
    else:
        cluster.run("volume", "accept-loss", "disk")
    assert read_block(cluster) == (b"b" if returns_current_disk else b"a") * BLOCK_SIZE


@pytest.mark.parametrize("keeps_deletion_files", [True, False])
def test_two_old_disks_do_not_serve_a_volume_whose_deletion_the_witness_missed(create_cluster, keeps_deletion_files):
    cluster = create_disk_with_images(create_cluster, 3)
    cluster.kill("n2")
    cluster.run("volume", "delete", "disk", "--force")
    kill_nodes(cluster, COPY_NAMES)
    if not keeps_deletion_files:
        shutil.rmtree(cluster.directory / "positions" / "deletions")
    start_from_images(cluster)
    cluster.start("n2")
    if keeps_deletion_files:
        assert cluster.scan()["volumes"] == []
    else:
        wait_for_reported_loss(cluster)
        cluster.run("volume", "delete", "disk", "--force")


def test_two_old_disks_wait_for_the_node_with_the_later_generation(create_cluster):
    cluster = create_disk_with_images(create_cluster, 4)
    old_witness = cluster.get_volume("disk")["witness"]
    cluster.kill(old_witness)
    cluster.run("drain", "--node", old_witness)
    write_block(cluster, b"b")
    new_witness = cluster.wait_until_healthy("disk")["witness"]
    kill_nodes(cluster, [*COPY_NAMES, new_witness])
    start_from_images(cluster)
    cluster.start(old_witness)
    wait_until(lambda: "may know a successor" in cluster.read_log("n0"), "the query of the fleet")
    assert cluster.get_volume("disk")["authoritative"] == []
    cluster.start(new_witness)
    wait_for_reported_loss(cluster)


def test_witness_takes_the_number_of_lost_writes_from_an_authenticated_position(create_cluster):
    cluster = create_cluster(3)
    cluster.create_volume("disk", owner="n0", mirror="n1")
    handle = connect_nbd(cluster.start_gateway("nbd", "--retry-timeout", "5s"), "disk")
    handle.pwrite(b"a" * BLOCK_SIZE, 0)
    save_images(cluster)
    cluster.kill("n2")
    for _ in range(5):
        handle.pwrite(b"b" * BLOCK_SIZE, 0)
    kill_nodes(cluster, COPY_NAMES)
    cluster.start("n2")
    with pytest.raises(nbd.Error):
        handle.pread(BLOCK_SIZE, 0)
    start_from_images(cluster)
    wait_for_reported_loss(cluster)
    assert cluster.get_volume("disk")["lost_writes"] >= 5


def test_invalid_position_file_is_named(create_cluster):
    cluster = create_cluster(3)
    cluster.run("cluster", "stop", "n0")
    [path] = (cluster.directory / "positions").glob("n0.*")
    path.write_text("other contents")
    result = cluster.run("node", "run", "--name", "n0", "--data-directory", cluster.get_process("n0")["data_directory"],
                         "--position-directory", path.parent, expected_status=1)
    assert f"{path} is not a position file" in result.stderr
