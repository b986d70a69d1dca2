"""What no node can know once every disk that knew it is rolled back (journal/decisions/reverted-machines.md)."""

import pytest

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
