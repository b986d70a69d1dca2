"""Tenants and other programs fill the file system of n0. It keeps serving overwrites, starts, and can be drained."""

import concurrent.futures
import os
import random
import shutil
import subprocess
import time

import nbd
import pytest

from fault_suite.machines import Machines
from harness import wait_until
from harness.block_writer import BLOCK_SIZE, BlockWriter, connect_nbd

pytestmark = pytest.mark.root

MEBIBYTE = 1 << 20
DISK_SIZE = 256 * MEBIBYTE
COMMIT_NOTICE_SECONDS = 4  # The owner's last request to an idle mirror follows its last write within this time.
ROLES = [pytest.param({"owner": "n0", "mirror": "n1"}, id="owner"),
         pytest.param({"owner": "n1", "mirror": "n0"}, id="mirror")]


@pytest.fixture
def machines(create_cluster, request):
    disk_size = getattr(request, "param", DISK_SIZE)
    return Machines(create_cluster(None), 4, link_rate=None, disk_names=["n0"], disk_size=disk_size)


@pytest.fixture
def gateway(machines):
    return machines.cluster.start_gateway("nbd", "--retry-timeout", "120s")


def create_disk(machines, gateway, name, members):
    machines.cluster.create_volume(name, size="4G", **members)
    return connect_nbd(gateway, name)


def get_node(machines, name="n0"):
    return next(node for node in machines.cluster.run_json("node", "list")["nodes"] if node["name"] == name)


def write_until_full(handle, data, offset=0):
    """Returns the offset of the first refused write."""
    with pytest.raises(nbd.Error, match="ENOSPC"):
        while offset < 8 * DISK_SIZE:
            handle.pwrite(data, offset)
            offset += len(data)
    return offset


def overwrite_blocks(handle, expected, byte_count, block_size, seed=0):
    """Overwrites random blocks of `expected`, and of the disk."""
    generator = random.Random(seed)
    for _ in range(byte_count // block_size):
        offset, data = generator.randrange(len(expected) // block_size) * block_size, generator.randbytes(block_size)
        handle.pwrite(data, offset)
        expected[offset:offset + block_size] = data


def fill_disk(handle, size):
    expected = bytearray(os.urandom(size))
    for offset in range(0, size, MEBIBYTE):
        handle.pwrite(expected[offset:offset + MEBIBYTE], offset)
    return expected


def check_contents(handle, expected):
    for offset in range(0, len(expected), MEBIBYTE):
        assert handle.pread(MEBIBYTE, offset) == expected[offset:offset + MEBIBYTE], f"MiB {offset >> 20} differs"


def drain_node(machines):
    machines.cluster.run("drain", "--node", "n0")
    for volume in machines.cluster.scan()["volumes"]:
        assert "n0" not in (volume["owner"], volume["mirror"], volume["witness"])


def check_no_full_file_system(machines):
    assert "the file system is full" not in machines.cluster.read_log("n0")


@pytest.mark.parametrize("members", ROLES)
def test_writes_with_zero_blocks_leave_room_for_overwrites_a_start_and_a_drain(machines, gateway, members):
    """Each zero block of a write is a punch, which must not pass the write off as a deletion."""
    create_disk(machines, gateway, "neighbour", members)
    handle = create_disk(machines, gateway, "thin", members)
    with BlockWriter(gateway, "neighbour"):
        offset = write_until_full(handle, os.urandom(MEBIBYTE))
        for block_count in (128, 1):
            offset = write_until_full(handle, (os.urandom(BLOCK_SIZE) + bytes(BLOCK_SIZE)) * block_count, offset)
        write_until_full(handle, b"x" * 200, offset)
        assert get_node(machines)["allocated_bytes"] > 0.7 * get_node(machines)["capacity_bytes"]
        handle.pwrite(os.urandom(4 * MEBIBYTE), 0)
        handle.trim(BLOCK_SIZE, 0)
        check_no_full_file_system(machines)
        machines.kill("n0")
        machines.start("n0")
        drain_node(machines)
    handle.pwrite(os.urandom(MEBIBYTE), 3 << 30)


@pytest.mark.parametrize("members", ROLES)
def test_overwrites_of_a_nearly_full_node_are_slowed_and_never_refused(machines, gateway, members):
    create_disk(machines, gateway, "neighbour", members)
    handle = create_disk(machines, gateway, "busy", members)
    with BlockWriter(gateway, "neighbour"):
        expected = fill_disk(handle, int(0.95 * get_node(machines)["free_bytes"]) // MEBIBYTE * MEBIBYTE)
        node = get_node(machines)
        assert node["allocated_bytes"] > 0.75 * node["capacity_bytes"]
        # That is twice what the node could hold without garbage collection.
        overwrite_blocks(handle, expected, (node["capacity_bytes"] - len(expected)) * 2, 64 << 10)
        assert abs(get_node(machines)["free_bytes"] - node["free_bytes"]) < node["capacity_bytes"] / 25
        with concurrent.futures.ThreadPoolExecutor() as executor:
            overwrites = executor.submit(overwrite_blocks, handle, expected, 16 * MEBIBYTE, 64 << 10, seed=1)
            drain_node(machines)
            overwrites.result()
    check_contents(handle, expected)
    check_no_full_file_system(machines)


def test_mirror_slows_large_overwrites_from_many_owners(machines, gateway):
    """Together, the requests in flight are larger than the room that each of the owners knows of."""
    handles = [create_disk(machines, gateway, f"disk-{index}", {"owner": f"n{1 + index % 3}", "mirror": "n0"})
               for index in range(12)]
    size = int(0.95 * get_node(machines)["free_bytes"]) // len(handles) // MEBIBYTE * MEBIBYTE
    contents = [fill_disk(handle, size) for handle in handles]
    with concurrent.futures.ThreadPoolExecutor(len(handles)) as executor:
        list(executor.map(lambda *disk: overwrite_blocks(*disk, 20 * MEBIBYTE, 4 * MEBIBYTE), handles, contents))
    check_no_full_file_system(machines)
    assert {volume["mirror"] for volume in machines.cluster.scan()["volumes"]} == {"n0"}
    for handle, expected in zip(handles, contents):
        check_contents(handle, expected)


def take_free_space(machines, index):
    """Takes what the node has left free since the last call, as a program that keeps writing does."""
    disk = machines.disks["n0"]
    subprocess.run(["fallocate", "--length", str(disk.size), disk.path / f".ballast-{index}"], capture_output=True)
    assert shutil.disk_usage(disk.path).free < 8 * MEBIBYTE


@pytest.mark.parametrize("members", ROLES)
def test_node_starts_votes_and_deletes_while_another_program_keeps_the_disk_full(machines, gateway, members):
    cluster = machines.cluster
    handles = {name: create_disk(machines, gateway, name, members) for name in ("kept", "deleted")}
    contents = {name: fill_disk(handle, 8 * MEBIBYTE) for name, handle in handles.items()}
    handles["deleted"].shutdown()
    for index in range(4):
        take_free_space(machines, index)
        machines.kill("n0", "n1")
        machines.start("n0", "n1")
        assert "n0" in cluster.wait_until_healthy("kept")["complete_copies"]  # That needs its votes.
    take_free_space(machines, "last")
    cluster.run("volume", "delete", "deleted")
    check_contents(handles["kept"], contents["kept"])
    drain_node(machines)
    overwrite_blocks(handles["kept"], contents["kept"], MEBIBYTE, BLOCK_SIZE)
    check_contents(handles["kept"], contents["kept"])


def fill_idle_mirror(machines, gateway):
    """Returns a disk whose owner has not heard that its mirror n0 is full."""
    handle = create_disk(machines, gateway, "disk", {"owner": "n1", "mirror": "n0"})
    handle.pwrite(b"x", 0)
    time.sleep(COMMIT_NOTICE_SECONDS)
    take_free_space(machines, 0)
    wait_until(lambda: get_node(machines)["free_bytes"] == 0, "n0 to notice")
    return handle


def test_write_beyond_the_allowance_of_a_suddenly_full_mirror_is_refused(machines, gateway):
    handle = fill_idle_mirror(machines, gateway)
    with pytest.raises(nbd.Error, match="ENOSPC"):
        handle.pwrite(os.urandom(16 * MEBIBYTE), 0)
    check_contents(handle, b"x".ljust(16 * MEBIBYTE, b"\0"))


@pytest.mark.parametrize("machines", [2048 * MEBIBYTE], indirect=True)
def test_write_that_a_suddenly_full_mirror_cannot_hold_succeeds_on_another_node(machines, gateway):
    """The write is within the allowance of so large a mirror, so the owner logs it, and then cannot refuse it."""
    handle = fill_idle_mirror(machines, gateway)
    data = os.urandom(16 * MEBIBYTE)
    handle.pwrite(data, 0)
    assert machines.cluster.get_volume("disk")["mirror"] != "n0"
    check_contents(handle, data)
    drain_node(machines)
