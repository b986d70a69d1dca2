"""The limit of a sharded disk during a partition."""

import concurrent.futures
import time

import pytest

from fault_suite.machines import Machines
from harness.block_writer import connect_nbd

KIB, MIB = 1 << 10, 1 << 20

pytestmark = [pytest.mark.root, pytest.mark.large]


def test_shards_that_are_cut_off_share_the_bandwidth_limit(create_cluster):
    shard_size, duration_seconds = 16 * MIB, 8

    def count_written_bytes(handle, offset):
        byte_count, deadline = 0, time.monotonic() + duration_seconds
        while time.monotonic() < deadline:
            handle.pwrite(b"x" * (128 * KIB), offset)
            byte_count += 128 * KIB
        return byte_count

    machines = Machines(cluster := create_cluster(None), 5)
    cluster.run("volume", "create", "disk", "--kind", "block", "--size", 3 * shard_size, "--shard-size", shard_size)
    for index, names in enumerate([{"n0", "n1"}, {"n2", "n3"}, {"n2", "n3"}]):
        shard = cluster.get_volume("disk")["shards"][index]
        copies = {shard["owner"], shard["mirror"]}
        for source, destination in zip(copies - names, names - copies, strict=True):
            cluster.run("move", "disk", "--shard", index, "--from", source, "--to", destination)
    cluster.run("volume", "limit", "disk", "--bandwidth", MIB)
    gateway = cluster.start_gateway("nbd", "--retry-timeout", "30s")
    handles = [connect_nbd(gateway, "disk") for _ in range(3)]
    # The root's owner still opens connections, so it is not replaced.
    host, port = cluster.get_process(cluster.get_volume("disk")["owner"])["address"].split(":")
    rule = f'iifname "port*" ip daddr {host} meta l4proto {{ tcp, udp }} th dport {port} drop;'
    machines.run_in_router("nft", "-f", "-", input="table ip faults {\nchain forward {\n"
                           f"type filter hook forward priority 0; {rule}\n}}\n}}\n")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        byte_count = sum(executor.map(count_written_bytes, handles, [0, shard_size, 2 * shard_size]))
    assert byte_count <= 1.3 * duration_seconds * MIB
