"""Nodes whose data directories are on one file system."""

import os
import subprocess

import pytest

from fault_suite.disks import LoopDisk
from harness.block_writer import connect_nbd

MIB = 1 << 20
SEGMENT_SIZE = 8 * MIB

pytestmark = pytest.mark.root


@pytest.mark.parametrize("is_contended", [False, True])
def test_idle_nodes_preallocate_no_segment_once_others_have_half_of_the_space(create_cluster, is_contended):
    cluster = create_cluster(None)
    disk = LoopDisk(cluster.root / "shared.image", cluster.directory / "data", 384 * SEGMENT_SIZE)
    try:
        cluster.start_all(3)
        if is_contended:
            subprocess.run(["fallocate", "--length", str(disk.size * 2 // 3), disk.ballast], check=True)
        cluster.create_volume("disk", size="64M", owner="n0", mirror="n1")
        connect_nbd(cluster.start_gateway("nbd"), "disk").pwrite(os.urandom(SEGMENT_SIZE * 3 // 2), 0)
        last_segment = sorted((disk.path / "n0/segments").glob("0*"))[1].stat()
        assert last_segment.st_size == SEGMENT_SIZE
        assert (last_segment.st_blocks * 512 < SEGMENT_SIZE) == is_contended
    finally:
        subprocess.run(["umount", "--lazy", disk.path], check=True)
