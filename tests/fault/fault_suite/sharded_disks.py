"""The disks that --sharded-disks adds. No key spans two shards, since such a write is not atomic."""

import math

from fault_suite.clients import FIRST_LARGE_KEY, KEY_OFFSETS, LARGE_KEY_STRIDE, get_offset

SMALL_SHARD_SIZE = KEY_OFFSETS[-1]
LARGE_SHARD_SIZE = 4 * math.lcm(SMALL_SHARD_SIZE, LARGE_KEY_STRIDE)
MAX_SHARD_COUNT = 12  # Of a disk that grows.


def list_sharded_specs(options, key_count, large_key_count=0, owner_names=()):
    """Each disk just holds the keys. The owners of its shards are `owner_names` in turn, if that is not empty."""
    size = get_offset(FIRST_LARGE_KEY + large_key_count if large_key_count else key_count)
    shard_size = LARGE_SHARD_SIZE if large_key_count else SMALL_SHARD_SIZE
    return [{"name": f"sharded{options.seed}-{index}", "kind": "block", "size": max(size, 3 * shard_size),
             "shard_size": shard_size, "shard_nodes": [{"owner": name} for name in owner_names]}
            for index in range(options.sharded_disks)]
