"""The volumes of --sharded-disks and --sharded-buckets. No block key spans two shards, which is not atomic."""

import math

from fault_suite.clients import FIRST_LARGE_KEY, KEY_OFFSETS, LARGE_KEY_STRIDE, get_offset
from fault_suite.split_load import SPLIT_SHARD_SIZE
from fault_suite.version_load import VERSIONED_PREFIX

SMALL_SHARD_SIZE = KEY_OFFSETS[-1]
LARGE_SHARD_SIZE = 4 * math.lcm(SMALL_SHARD_SIZE, LARGE_KEY_STRIDE)
BUCKET_SHARD_SIZE = 1 << 20
MAX_SHARD_COUNT = 12  # Of a disk that grows.


def list_sharded_specs(options, key_count, large_key_count=0, owner_names=()):
    """Each disk just holds the keys. The owners of its shards are `owner_names` in turn, if that is not empty.

    The first of them owns the root of each bucket, whose gateway places the data shards.
    """
    size = get_offset(FIRST_LARGE_KEY + large_key_count if large_key_count else key_count)
    shard_size = LARGE_SHARD_SIZE if large_key_count else SMALL_SHARD_SIZE
    shard_nodes = [{"owner": name} for name in owner_names]
    disks = [{"name": f"sharded{options.seed}-{index}", "kind": "block", "size": max(size, 3 * shard_size),
              "shard_size": shard_size, "shard_nodes": shard_nodes} for index in range(options.sharded_disks)]
    bucket_shard_sizes = [BUCKET_SHARD_SIZE] * options.sharded_buckets + [SPLIT_SHARD_SIZE] * options.split_buckets
    versioned = [{"name": f"{VERSIONED_PREFIX}{options.seed}-{index}", "kind": "bucket", "shard_size": SPLIT_SHARD_SIZE}
                 for index in range(options.versioned_buckets)]
    return disks + [{"name": f"sharded{options.seed}-bucket{index}", "kind": "bucket", "shard_size": bucket_shard_size,
                     "shard_nodes": shard_nodes[:1]} for index, bucket_shard_size in enumerate(bucket_shard_sizes)
                    ] + versioned
