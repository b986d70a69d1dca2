"""A shard that cannot reach its root's owner, even through a relay, adds to the volume's bandwidth limit.

With --control, there is no partition.
"""

import concurrent.futures
import time

from fhv_cluster import KIB, MIB, Cluster, NbdClient, run_main

LIMIT = MIB
SHARD_SIZE = 16 * MIB
DURATION_SECONDS = 8


def count_written_bytes(client, offset):
    byte_count, deadline = 0, time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        assert client.write_data(offset, b"x" * (128 * KIB)) == 0
        byte_count += 128 * KIB
    return byte_count


def is_limit_exceeded(cluster, gateway, is_control):
    cluster.run_command("volume", "create", "sharded", "--kind", "block", "--size", 3 * SHARD_SIZE,
                        "--shard-size", SHARD_SIZE)
    for index, names in enumerate([{"n0", "n1"}, {"n2", "n3"}, {"n2", "n3"}]):
        shard = cluster.get_volume("sharded")["shards"][index]
        copies = {shard["owner"], shard["mirror"]}
        for source, destination in zip(copies - names, names - copies, strict=True):
            cluster.run_command("move", "sharded", "--shard", index, "--from", source, "--to", destination)
    cluster.run_command("volume", "limit", "sharded", "--bandwidth", LIMIT)
    clients = [NbdClient(gateway, "sharded") for _ in range(3)]
    if not is_control:
        root_owner = cluster.get_volume("sharded")["shards"][0]["owner"]
        cluster.set_partitions([(name, root_owner) for name in cluster.node_names if name != root_owner])
    with concurrent.futures.ThreadPoolExecutor() as pool:
        ratio = sum(pool.map(count_written_bytes, clients, [0, SHARD_SIZE, 2 * SHARD_SIZE])) / DURATION_SECONDS / LIMIT
    print(f"three shards wrote {ratio:.2f} times the limit")
    return ratio > 1.3


def run_scenario(is_control):
    with Cluster(5) as cluster:
        gateway = cluster.add_gateway("gateway", "--retry-timeout", "30s")
        return is_limit_exceeded(cluster, gateway, is_control)


run_main(run_scenario)
