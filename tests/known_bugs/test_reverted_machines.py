"""What no node can know once every disk that knew it is rolled back (journal/decisions/reverted-machines.md)."""

import pytest

from harness import wait_until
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


@parametrize_trigger("neither the history nor a branch point of the forgotten branch shows the fork")
def test_long_forgotten_branch_with_many_restarts_erases_no_later_write(cluster, has_trigger):
    old_images = save_images(cluster, NODE_NAMES, includes_position_files=True)
    for _ in range(5 if has_trigger else 1):
        write_disk(cluster, b"two")
        save_images(cluster, NODE_NAMES, includes_position_files=False)  # Both copies restart.
    for iops in range(100_000, 100_040):
        cluster.run("volume", "limit", "disk", "--iops", iops)
    forgotten_generation = cluster.get_volume("disk")["generation"]
    forgotten_images = save_images(cluster, ["n0"], includes_position_files=False)
    restore_images(cluster, NODE_NAMES, old_images)
    write_disk(cluster, b"new")
    restore_images(cluster, ["n0"], forgotten_images)
    wait_until(lambda: (cluster.get_volume("disk") or {}).get("generation", 0) > forgotten_generation)
    expect_equal(read_disk(cluster, retry_timeout="20s"), b"new")
