"""What no node can know once every disk that knew it is rolled back (journal/decisions/reverted-machines.md)."""

import time

import pytest

from harness.block_writer import connect_nbd
from harness.machine_images import NODE_NAMES, read_disk, restore_images, save_images, write_disk
from known_bugs.expectations import expect_equal, parametrize_trigger


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster(len(NODE_NAMES))
    cluster.create_volume("disk", owner="n0", mirror="n1")
    write_disk(cluster, b"old")
    return cluster


@parametrize_trigger("a write is acknowledged before a third host knows of it")
def test_reverted_machines_do_not_serve_older_data(cluster, has_trigger):
    images = save_images(cluster, NODE_NAMES, includes_position_files=has_trigger)
    write_disk(cluster, b"new")
    restore_images(cluster, NODE_NAMES, images)
    expect_equal(read_disk(cluster), None)


@parametrize_trigger("every record of the deletion is reverted")
def test_deleted_volume_does_not_serve_again(cluster, has_trigger):
    images = save_images(cluster, NODE_NAMES, includes_position_files=has_trigger)
    cluster.run("volume", "delete", "disk", "--force")
    restore_images(cluster, NODE_NAMES, images)
    expect_equal(read_disk(cluster), None)


@pytest.mark.large
@parametrize_trigger("the history has dropped the branch point that would prove the returning copy's descent")
def test_replaced_mirror_returns_after_many_joint_crashes(create_cluster, has_trigger):
    cluster = create_cluster(4, arguments=["--backfill-grace", "1s"])
    cluster.run("node", "cordon", "n3")
    cluster.create_volume("disk", owner="n0", mirror="n1")
    cluster.run("node", "uncordon", "n3")
    write_disk(cluster, b"old")
    cluster.kill("n1")
    write_disk(cluster, b"two")
    cluster.run("drain", "--node", "n1")
    handle = connect_nbd(cluster.start_gateway("nbd", "--retry-timeout", "60s"), "disk")
    for index in range(70 if has_trigger else 3):
        handle.pwrite(b"%03d" % index, 0)
        for control_node in cluster.kill, cluster.start:
            for name in "n0", "n2", "n3":
                control_node(name)
    handle.pwrite(b"new", 0)
    cluster.start("n1")
    time.sleep(8)  # No event shows that the returned node has compared its history.
    expect_equal(read_disk(cluster), b"new")
