"""Set-up of a split bucket, and the isolation of one shard on two nodes."""

import concurrent.futures
import os
import random
import time

from bucket_common import KIB, list_ranges


def fill_until_split(cluster, client, range_count, headers=None):
    """Puts random 32 KiB objects until the bucket has `range_count` stable ranges. Returns the sorted keys."""
    keys = []

    def put_objects(batch):
        connection = client.clone()
        for key in batch:
            connection.put_object(key, os.urandom(32 * KIB), headers)

    while len(list_ranges(cluster, client.bucket)) < range_count:
        batch = [f"{random.getrandbits(48):012x}" for _ in range(16)]
        with concurrent.futures.ThreadPoolExecutor(2) as executor:
            list(executor.map(put_objects, (batch[::2], batch[1::2])))
        keys += batch
    wait_for_stable_ranges(cluster, client.bucket)
    return sorted(keys)


def wait_for_stable_ranges(cluster, bucket):
    previous = None
    while (current := list_ranges(cluster, bucket)) != previous:
        previous = current
        time.sleep(2)


def find_shard(ranges, key):
    return max((entry for entry in ranges if entry["start"] <= key), key=lambda entry: entry["start"])["shard"]


def isolate_shard(cluster, name, index, node_names):
    """Moves the copies of shard `index` to the two `node_names`, which must hold no other copy."""
    for role, node_name in zip(("owner", "mirror"), node_names):
        source = cluster.get_volume(name)["shards"][index][role]
        cluster.run("move", name, "--shard", index, "--from", source, "--to", node_name)
    shards = cluster.get_volume(name)["shards"]
    for other_index, shard in enumerate(shards):
        assert len({shard["owner"], shard["mirror"]} & set(node_names)) == (2 if other_index == index else 0), shards
