"""A node outlasts a shortage of descriptors, and an unprivileged one starts on a file system that root has filled."""

import os
import resource
import shutil
import subprocess
from pathlib import Path

import pytest

from fault_suite.disks import LoopDisk
from harness import wait_until
from harness.block_writer import connect_nbd
from harness.environment import read_process_state
from harness.files import RETRY_OPTIONS

MIB = 1 << 20


def test_node_waits_for_a_descriptor_when_its_reserved_ones_do_not_help(create_cluster):
    cluster = create_cluster(3, arguments=["--capacity", "256M"])
    cluster.create_volume("disk", owner="n0", mirror="n1")
    handle = connect_nbd(cluster.start_gateway("nbd", *RETRY_OPTIONS), "disk")
    data = os.urandom(MIB)
    handle.pwrite(data, 0)
    pid = cluster.get_pid("n1")
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, limits[1]))

    def has_stalled_or_exited():
        if not handle.aio_in_flight():
            handle.aio_pwrite(data, MIB)
        handle.poll(10)
        return "waiting for a descriptor" in cluster.read_log("n1") or read_process_state(pid) in (None, "Z")

    wait_until(has_stalled_or_exited, "n1 to need a new file")
    assert read_process_state(pid) not in (None, "Z"), cluster.read_log("n1")
    resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
    while handle.aio_in_flight():
        handle.poll(-1)
    handle.pwrite(data * 4, 2 * MIB)
    assert handle.pread(6 * MIB, 0) == data * 6
    cluster.wait_until_healthy("disk")
    assert cluster.get_pid("n1") == pid


@pytest.mark.root
@pytest.mark.parametrize("reserved_percent", ["0", "5"])
def test_unprivileged_node_starts_after_root_has_filled_its_file_system(create_cluster, reserved_percent):
    cluster = create_cluster(3, user="nobody")
    data_directory = Path(cluster.get_process("n0")["data_directory"])
    cluster.kill("n0")
    cluster.erase("n0")
    disk = LoopDisk(cluster.root / "n0.raw", data_directory, 256 * MIB, ["-m", reserved_percent])
    shutil.chown(data_directory, "nobody")
    cluster.start("n0")
    cluster.create_volume("disk", owner="n0", mirror="n1")
    handle = connect_nbd(cluster.start_gateway("nbd", *RETRY_OPTIONS), "disk")
    data = os.urandom(8 * MIB)
    handle.pwrite(data, 0)
    handle.shutdown()

    disk.fill()
    # Root takes what each start has released.
    for index in range(2):
        subprocess.run(["dd", "if=/dev/zero", f"of={disk.ballast}.{index}", "bs=4k", "conv=fsync"], capture_output=True)
        cluster.restart("n0")
        wait_until(lambda: "n0" in cluster.wait_until_healthy("disk")["complete_copies"], "n0 to be a copy again")
    cluster.kill("n1")
    assert connect_nbd(cluster.start_gateway("nbd", *RETRY_OPTIONS), "disk").pread(len(data), 0) == data
