"""A full node refuses even the smallest additions, which would otherwise use up its reserve, and still deletes."""

import concurrent.futures
import errno
import itertools
import os

import nbd
import pytest

from harness import wait_until
from harness.block_writer import connect_nbd
from harness.nfs_client import CREATE, FILE_SYNC, GUARDED, NO_ATTRIBUTES, OK, REMOVE, WRITE, NfsClient
from harness.s3 import S3Endpoint

ATTEMPT_LIMIT = 5000


def fill_disk(handle):
    offset = 0
    for size in (1 << 20, 4096):
        with pytest.raises(nbd.Error, match="ENOSPC"):
            while True:
                handle.pwrite(os.urandom(size), offset)
                offset += size


def find_refusal(send_request, success):
    """Returns the first status other than `success`. The index gives some space back, so a few requests can fit."""
    return next((status for index in range(ATTEMPT_LIMIT) if (status := send_request(index)) != success), success)


def test_small_additions_are_refused_until_space_returns(create_cluster):
    cluster = create_cluster(3, arguments=["--capacity", "32M"])
    members = {"owner": "n0", "mirror": "n1"}
    cluster.create_volume("disk", **members)
    cluster.create_volume("tree", kind="file", **members)
    endpoint = S3Endpoint(cluster)
    key = endpoint.create_bucket("bucket", **members)
    client = NfsClient(cluster.start_gateway("nfs"))
    root = client.mount("tree")
    log = client.create_file(root, b"log")
    assert client.call(WRITE, log, 0, 0, 8192, FILE_SYNC, bytes(8192))[0] == OK
    numbers = itertools.count()

    def append_line(index):
        return client.call(WRITE, log, 0, 8192 + 16 * index, 16, FILE_SYNC, b"x" * 16)[0]

    def create_file(_):
        return client.call(CREATE, root, b"%d" % next(numbers), GUARDED, *NO_ATTRIBUTES)[0]

    def put_object(_):
        return endpoint.send_signed(key, "PUT", f"/bucket/{next(numbers)}", body=b"").status

    fill_disk(connect_nbd(cluster.start_gateway("nbd"), "disk"))
    assert find_refusal(append_line, OK) == errno.ENOSPC
    assert find_refusal(create_file, OK) == errno.ENOSPC
    assert find_refusal(put_object, 200) == 507
    assert client.call(REMOVE, root, b"log")[0] == OK

    cluster.run("volume", "delete", "disk", "--force")
    wait_until(lambda: put_object(0) == 200 and create_file(0) == OK, "the space to return")


def test_disk_with_a_large_attachment_is_overwritten_trimmed_and_released(create_cluster):
    cluster = create_cluster(3, arguments=["--capacity", "32M"])
    cluster.create_volume("disk")
    for holder in [f"{index:255}" for index in range(40)] + ["last"]:
        cluster.run("attachment", "take", "disk", "--holder", holder)
    fill_disk(connect_nbd(cluster.start_gateway("nbd", "--exclusive", "last"), "disk"))
    handle = connect_nbd(cluster.start_gateway("nbd", "--exclusive", "last"), "disk")
    handle.pwrite(b"x" * 512, 0)
    handle.trim(512, 0)
    cluster.run("attachment", "release", "disk")


def try_write(handle, byte_count):
    try:
        handle.pwrite(os.urandom(byte_count), 0)
    except nbd.Error as error:
        assert error.errno == "ENOSPC"
        return False
    return True


def prepare_nearly_full_node(cluster, members):
    """Leaves n2 about 20 MiB. Returns a disk that fills it, and 30 empty disks with `members`."""
    cluster.create_volume("resident", size="1G", owner="n2", mirror="n1")
    names = [f"disk{index}" for index in range(30)]
    cluster.run("volume", "create", *names, "--kind", "block", "--size", "16M", *members)
    gateway = cluster.start_gateway("nbd", "--retry-timeout", "60s")
    resident = connect_nbd(gateway, "resident")
    fill_disk(resident)
    resident.trim(20 << 20, 0)
    wait_until(lambda: all(node["free_bytes"] > 16 << 20 for node in cluster.run_json("node", "list")["nodes"]),
               "both copies to free the range")
    return resident, [connect_nbd(gateway, name) for name in names]


def check_concurrent_writes(resident, handles):
    with concurrent.futures.ThreadPoolExecutor(len(handles)) as executor:
        success_count = sum(executor.map(lambda handle: try_write(handle, 4 << 20), handles))
    assert 1 <= success_count <= 7
    for handle in handles:
        handle.pread(4096, 0)
    resident.pwrite(os.urandom(1 << 20), 32 << 20)


def test_disks_that_fail_over_to_a_nearly_full_witness_take_only_its_free_bytes(create_cluster):
    cluster = create_cluster(3, arguments=["--capacity", "256M"])
    resident, handles = prepare_nearly_full_node(cluster, ["--owner", "n0", "--mirror", "n1"])
    cluster.kill("n0")
    check_concurrent_writes(resident, handles)


def test_disks_of_a_nearly_full_owner_take_only_its_free_bytes(create_cluster):
    cluster = create_cluster(3, arguments=["--capacity", "256M"])
    check_concurrent_writes(*prepare_nearly_full_node(cluster, ["--owner", "n2", "--mirror", "n0"]))
