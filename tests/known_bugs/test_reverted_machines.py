"""What no node can know once every disk that knew it is rolled back (journal/decisions/reverted-machines.md)."""

import shutil
from pathlib import Path

import nbd
import pytest

from harness import wait_until
from harness.block_writer import connect_nbd
from known_bugs.expectations import expect_equal, parametrize_trigger

NODE_NAMES = ("n0", "n1", "n2")


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster(len(NODE_NAMES))
    cluster.create_volume("disk", owner="n0", mirror="n1")
    write_disk(cluster, b"old")
    return cluster


def write_disk(cluster, data):
    handle = connect_nbd(cluster.start_gateway("nbd"), "disk")
    handle.pwrite(data, 0)
    handle.shutdown()


def read_disk(cluster):
    """Returns None after a refusal. The gateway is new, and so has seen no write."""
    try:
        return bytes(connect_nbd(cluster.start_gateway("nbd", "--retry-timeout", "5s"), "disk").pread(3, 0))
    except nbd.Error:
        return None


def save_images(cluster, names, includes_position_files):
    """Returns each image by the directory that it is of."""
    directories = [Path(cluster.get_process(name)["data_directory"]) for name in names]
    if includes_position_files:
        directories.append(cluster.directory / "positions")
    images = {directory: cluster.root / f"image{index}" for index, directory in enumerate(directories)}
    for name in names:
        cluster.run("cluster", "stop", name)
    for directory, image in images.items():
        shutil.copytree(directory, image)
    for name in names:
        cluster.start(name)
    return images


def restore_images(cluster, names, images):
    for name in names:
        cluster.kill(name)
    for directory, image in images.items():
        shutil.rmtree(directory)
        shutil.move(image, directory)
    for name in names:
        cluster.start(name)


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


@parametrize_trigger("every record of the deletion is on an old disk")
def test_deleted_volume_is_not_listed_again(cluster, has_trigger):
    names = NODE_NAMES if has_trigger else NODE_NAMES[:1]
    images = save_images(cluster, names, includes_position_files=False)
    cluster.wait_until_healthy("disk")
    cluster.run("volume", "delete", "disk", "--force")
    restore_images(cluster, names, images)
    wait_until(lambda: all(volume["lost_writes"] > 0 for volume in cluster.run_json("scan")["volumes"]))
    expect_equal(cluster.run_json("scan")["volumes"], [])
