"""A million files: paged listings, and a move over a throttled link. Run with -s to see the figures."""

import concurrent.futures
import hashlib
import json
import os
import threading
import time
import types

import pytest

from harness import nfs_client as nfs
from harness.files import RETRY_OPTIONS, create_tree

pytestmark = pytest.mark.root

LINK_BITS_PER_SECOND = 100_000_000
PROCESS_COUNT = 8
BATCH_SIZE = 64


def get_content(index, file_size):
    return hashlib.shake_128(b"%d" % index).digest(file_size)


def create_files(gateway, directories, indexes, file_size):
    """Uses pipelined NFS calls, because the kernel serializes the creations in one directory of a mount."""
    client = nfs.NfsClient(gateway)
    for start in range(0, len(indexes), BATCH_SIZE):
        batch = indexes[start:start + BATCH_SIZE]
        results = client.call_all([(nfs.CREATE, directories[index % len(directories)], b"file-%d" % index, nfs.GUARDED,
                                    *nfs.NO_ATTRIBUTES) for index in batch])
        if file_size > 0:
            client.call_all([(nfs.WRITE, nfs.decode_opaque(result[4:]), 0, 0, file_size, nfs.FILE_SYNC,
                              get_content(index, file_size)) for index, result in zip(batch, results)])


def measure_move(cluster, name, path, destination):
    """Returns the seconds that the move takes, and the longest latency in ms of a write issued every 2 ms."""
    latencies = []
    is_finished = threading.Event()

    def write_continuously():
        with path.open("wb", 0) as file:
            while not is_finished.wait(0.002):
                start_time = time.monotonic()
                os.pwrite(file.fileno(), b"x" * 64, 0)
                latencies.append(time.monotonic() - start_time)

    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        writer = executor.submit(write_continuously)
        start_time = time.monotonic()
        try:
            cluster.run("move", name, "--to", destination, timeout=3600)
            seconds = time.monotonic() - start_time
            time.sleep(0.1)
        finally:
            is_finished.set()
        writer.result()
    return round(seconds, 2), round(max(latencies) * 1e3, 1)


@pytest.mark.parametrize("file_count, directory_count, file_size", [
    (2000, 2, 1024),
    pytest.param(1_000_000, 1, 0, marks=pytest.mark.large, id="one-directory"),
    pytest.param(1_000_000, 1000, 1024, marks=pytest.mark.large, id="small-files")])
def test_many_files_list_and_move(create_cluster, file_count, directory_count, file_size):
    cluster = create_cluster(4, link_rate="20gbit")
    name, empty_name = (create_tree(cluster, owner="n0", mirror="n1") for _ in range(2))
    mount = cluster.mount(name, *RETRY_OPTIONS)
    gateway = cluster.start_gateway("nfs", *RETRY_OPTIONS)
    client = nfs.NfsClient(gateway)
    root = client.mount(name)
    directories = [nfs.decode_opaque(client.call(nfs.MKDIR, root, b"%d" % index, *nfs.NO_ATTRIBUTES)[1][4:])
                   for index in range(directory_count)]
    start_time = time.monotonic()
    address = types.SimpleNamespace(host=gateway.host, port=gateway.port)
    with concurrent.futures.ProcessPoolExecutor(PROCESS_COUNT) as executor:
        for future in [executor.submit(create_files, address, directories, range(index, file_count, PROCESS_COUNT),
                                       file_size) for index in range(PROCESS_COUNT)]:
            future.result()
    figures = {"create_seconds": round(time.monotonic() - start_time, 1),
               "allocated_bytes": cluster.get_volume(name)["allocated_bytes"]}

    def set_link_rates(rate):
        for index in range(4):
            cluster.run("cluster", "throttle", f"n{index}", rate)

    set_link_rates(f"{LINK_BITS_PER_SECOND // 1000}kbit")
    empty_mount = cluster.mount(empty_name, *RETRY_OPTIONS)
    figures["empty_longest_write_ms"] = measure_move(cluster, empty_name, empty_mount / "probe", "n3")[1]
    figures["move_seconds"], figures["longest_write_ms"] = measure_move(cluster, name, mount / "probe", "n3")
    figures["link_share"] = round(figures["allocated_bytes"] * 8 / figures["move_seconds"] / LINK_BITS_PER_SECOND, 3)
    set_link_rates("20gbit")

    start_time = time.monotonic()
    listings = [os.listdir(mount / str(index)) for index in range(directory_count)]
    figures["list_seconds"] = round(time.monotonic() - start_time, 2)
    print(json.dumps(figures))
    for directory_index, listing in enumerate(listings):
        assert sorted(listing) == sorted(f"file-{i}" for i in range(directory_index, file_count, directory_count))
    for index in range(0, file_count, 97):
        path = mount / str(index % directory_count) / f"file-{index}"
        assert path.read_bytes() == get_content(index, file_size)
    cluster.run("verify", name, timeout=3600)
