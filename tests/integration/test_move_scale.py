"""Moves whose cost could grow without bound. The tests check completion and bytes, never time."""

import concurrent.futures
import random
import threading

import pytest

from harness import wait_until
from harness.nbd_client import connect_export, list_allocated_ranges


def count_transfer_bytes(cluster):
    return sum(node["transfer_bytes_sent"] for node in cluster.run_json("node", "list")["nodes"])


def find_spare_node(volume):
    return min({"n0", "n1", "n2", "n3"} - {volume["owner"], volume["mirror"], volume["witness"]})


def test_fragmented_sparse_disk_transfers_only_its_allocated_bytes(cluster):
    size, fragment_bytes = 5 << 40, 4096
    generator = random.Random(1)
    # Every offset is an even multiple of fragment_bytes, so no two fragments are adjacent.
    fragments = {offset: generator.randbytes(fragment_bytes)
                 for offset in sorted(generator.sample(range(0, size, 2 * fragment_bytes), 2000))}
    cluster.create_volume("disk", size="5T", owner="n0", mirror="n1")
    handle = connect_export(cluster.start_gateway("nbd", "--retry-timeout", "60s"), "disk")
    for offset, data in fragments.items():
        handle.pwrite(data, offset)

    cluster.run("move", "disk", "--to", find_spare_node(cluster.get_volume("disk")))

    allocated_bytes = len(fragments) * fragment_bytes
    assert allocated_bytes <= count_transfer_bytes(cluster) <= 1.1 * allocated_bytes
    assert list_allocated_ranges(handle) == [(offset, fragment_bytes) for offset in fragments]
    assert all(handle.pread(fragment_bytes, offset) == data for offset, data in fragments.items())
    cluster.run("verify")


@pytest.mark.root
@pytest.mark.parametrize("source", ["n0", "n1"])
def test_volume_written_faster_than_the_link_finishes_moving(create_cluster, source):
    """Closed-loop writers saturate the owner's link, and the destination's link is four times slower still."""
    region_bytes, write_bytes, writer_count = 1 << 20, 128 << 10, 8
    cluster = create_cluster(4, link_rate="40mbit")
    cluster.create_volume("disk", size="1G", owner="n0", mirror="n1")
    destination = find_spare_node(cluster.get_volume("disk"))
    cluster.run("cluster", "throttle", destination, "10mbit")
    gateway = cluster.start_gateway("nbd", "--retry-timeout", "60s")
    stop_requested = threading.Event()
    write_counts = [0] * writer_count

    def overwrite_region(index):
        handle, generator, expected = connect_export(gateway, "disk"), random.Random(index), bytearray(region_bytes)
        while not stop_requested.is_set():
            offset = write_counts[index] * write_bytes % region_bytes
            expected[offset:offset + write_bytes] = generator.randbytes(write_bytes)
            handle.pwrite(expected[offset:offset + write_bytes], index * region_bytes + offset)
            write_counts[index] += 1
        return expected

    with concurrent.futures.ThreadPoolExecutor(writer_count) as executor:
        writers = [executor.submit(overwrite_region, index) for index in range(writer_count)]
        try:
            wait_until(lambda: min(write_counts) * write_bytes >= region_bytes, "every region to be written")
            count_before_move = sum(write_counts)
            cluster.run("move", "disk", "--from", source, "--to", destination)
            assert sum(write_counts) > count_before_move
            assert not any(writer.done() for writer in writers)
        finally:
            stop_requested.set()
    expected = b"".join(writer.result() for writer in writers)

    assert destination in cluster.get_volume("disk")["complete_copies"]
    # Writers that a busy machine slows to the link's rate overwrite data after it was pulled. The simulated BusyMove
    # checks the bound of 1.1 times the data for writers that keep their rate.
    assert count_transfer_bytes(cluster) <= 1.01 * len(expected) + (sum(write_counts) - count_before_move) * write_bytes
    assert connect_export(gateway, "disk").pread(len(expected), 0) == expected
    cluster.run("verify")
