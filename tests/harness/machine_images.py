"""Saves and reverts the nodes of a cluster that has the disk `disk`."""

import shutil
import tempfile
from pathlib import Path

import nbd

from harness.block_writer import connect_nbd

NODE_NAMES = ("n0", "n1", "n2")


def write_disk(cluster, data):
    handle = connect_nbd(cluster.start_gateway("nbd", "--retry-timeout", "60s"), "disk")
    handle.pwrite(data, 0)
    handle.shutdown()


def read_disk(cluster, retry_timeout="5s"):
    """Returns None after a refusal. The gateway is new, and so has seen no write."""
    try:
        gateway = cluster.start_gateway("nbd", "--retry-timeout", retry_timeout)
        return bytes(connect_nbd(gateway, "disk").pread(3, 0))
    except nbd.Error:
        return None


def save_images(cluster, names, includes_position_files):
    """Returns each image by the directory that it is of."""
    directories = [Path(cluster.get_process(name)["data_directory"]) for name in names]
    if includes_position_files:
        directories.append(cluster.directory / "positions")
    images = {directory: Path(tempfile.mkdtemp(dir=cluster.root)) / "image" for directory in directories}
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
