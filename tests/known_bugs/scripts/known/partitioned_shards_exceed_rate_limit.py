"""Each data shard of a tree that cannot reach the root's members enforces the whole bandwidth limit by itself.

Promise: OPS-12: `volume limit` caps the sum over shards. shards.md admits the exception for buckets and trees.
Trigger: a tree with a limit of 2 MiB/s has its files on several data shards. Their nodes lose the connection to the
    root's three members, and the mount still reaches all. The control has no partition.
Effect: concurrent reads run at a multiple of the limit.
Cause: only the shards of disks have a share (journal/bugs/limits/k27.md).
"""

import concurrent.futures
import os
import sys
import time

from known_common import IS_CONTROL, MIB, RETRY_OPTIONS, clusters, run_script

RATE_LIMIT = 2 * MIB
SHARD_SIZE = 8 * MIB
FILE_COUNT = 4


def check_promise():
    sys.path.insert(0, "tests/fault")
    from fault_suite.machines import Machines
    from harness import Cluster, wait_until

    clusters.append(cluster := Cluster())
    machines = Machines(cluster, 6)
    cluster.run("volume", "create", "tree", "--kind", "file", "--shard-size", SHARD_SIZE)
    path = cluster.mount("tree", *RETRY_OPTIONS)
    for index in range(FILE_COUNT + 1):
        (path / str(index)).write_bytes(os.urandom(SHARD_SIZE))

    def list_shards():
        return cluster.get_volume("tree")["shards"]

    wait_until(lambda: list_shards()[0]["allocated_bytes"] < SHARD_SIZE + MIB, "the offload")
    root, *shards = list_shards()
    root_names = [root[role] for role in ("owner", "mirror", "witness")]
    other_names = sorted(set(machines.names) - set(root_names))
    for index, shard in enumerate(shards, 1):
        copies = {shard["owner"], shard["mirror"]}
        for source, destination in zip(copies - set(other_names), set(other_names) - copies):
            cluster.run("move", "tree", "--shard", index, "--from", source, "--to", destination)
    cluster.run("volume", "limit", "tree", "--bandwidth", RATE_LIMIT)
    path = cluster.mount("tree", *RETRY_OPTIONS)
    if not IS_CONTROL:
        machines.partition(root_names, other_names)
    time.sleep(3)
    start_time = time.monotonic()
    with concurrent.futures.ThreadPoolExecutor(FILE_COUNT) as executor:
        byte_count = sum(executor.map(lambda index: len((path / str(index)).read_bytes()), range(FILE_COUNT)))
    rate = byte_count / (time.monotonic() - start_time)
    return (
        rate <= 1.5 * RATE_LIMIT,
        f"expected about {RATE_LIMIT // MIB} MiB/s; reads from {len(shards)} data shards ran at {rate / MIB:.1f} MiB/s",
    )


run_script(check_promise)
