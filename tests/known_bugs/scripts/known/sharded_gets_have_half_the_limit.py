"""Gets of objects in data shards are charged twice, so they run at half of the bucket's bandwidth limit.

Promise: OPS-12; shards.md: limits "apply to the sum".
Trigger: no fault. A bucket with a limit of 2 MiB/s has four objects of 4 MiB in data shards, which four clients get.
    The control keeps the bucket whole.
Effect: about 1 MiB/s instead of 2.
Cause: the root charges the range when it returns its location (src/volume/bucket/shard_directory.cpp), and the data
    shard reports the same bytes again. With the shards cut off from the root, the rate was 2.1 MiB/s.
"""

import concurrent.futures
import time

from known_common import IS_CONTROL, MIB, RETRY_OPTIONS, run_script, start_cluster

RATE_LIMIT = 2 * MIB


def check_promise():
    from harness.s3 import S3Endpoint
    from harness.sharded_bucket import ShardedBucket

    cluster = start_cluster(4)
    bucket = ShardedBucket(S3Endpoint(cluster, *RETRY_OPTIONS), "limited", shard_size=0 if IS_CONTROL else 4 * MIB)
    keys = [str(index) for index in range(4)]
    for key in keys:
        bucket.put_object(key, 4 * MIB)
    cluster.run("volume", "limit", "limited", "--bandwidth", RATE_LIMIT)
    start_time = time.monotonic()
    with concurrent.futures.ThreadPoolExecutor(len(keys)) as executor:
        byte_count = sum(len(body) for _ in range(2) for body in executor.map(bucket.get_object, keys))
    rate = byte_count / (time.monotonic() - start_time)
    return (
        rate >= 0.75 * RATE_LIMIT,
        (
            f"expected about {RATE_LIMIT // MIB} MiB/s; gets from "
            f"{len(bucket.list_shards()) - 1} data shards ran at {rate / MIB:.1f} MiB/s"
        ),
    )


run_script(check_promise)
