"""With the root of a split bucket down, a gateway that missed a change of any setting answers 503 in all healthy
ranges.

Promise: RNG-2; buckets.md, "Root down": "A gateway that has the bucket open continues in the other ranges, except for
    puts above 128 KiB and those that need an allowance."
Trigger: a gateway has read every key. PutBucketTagging succeeds through another gateway, and the first sends no request
    for that bucket until both copies of the root are killed.
Cause: the range answers `settings_differ`, and BucketHandle::reconcile_settings (src/gateway/s3/bucket_handle.cpp)
    fetches the settings only from the root (src/gateway/s3/settings_cache.cpp), although the range has the newer
    copy. --control changes no setting.
"""

from bucket_common import IS_CONTROL, S3Client, create_bucket, list_ranges, run_script, start_gateway
from split_common import fill_until_split, find_shard, isolate_shard

SPARE_NODES = ("n4", "n5")
TAGS = b"<Tagging><TagSet><Tag><Key>team</Key><Value>web</Value></Tag></TagSet></Tagging>"


def check_promise(cluster):
    cluster.start_all(6)
    cluster.run("node", "cordon", *SPARE_NODES)
    writer = create_bucket(cluster, start_gateway(cluster), "photos", "--shard-size", "1M")
    keys = fill_until_split(cluster, writer, 3)
    ranges = list_ranges(cluster, "photos")
    cluster.run("node", "uncordon", *SPARE_NODES)
    isolate_shard(cluster, "photos", 0, SPARE_NODES)
    reader = S3Client(cluster.start_gateway("s3", "--threads", 1).address, writer.key, "photos")
    for key in keys:
        reader.send_with_retries("GET", key).require_success()
    if not IS_CONTROL:
        writer.send_with_retries("PUT", "", {"tagging": ""}, TAGS).require_success()
    for name in SPARE_NODES:
        cluster.pause(name)
    for name in SPARE_NODES:
        cluster.kill(name)
    healthy_keys = {find_shard(ranges, key): key for key in keys if find_shard(ranges, key) != 0}
    statuses = [reader.send_request("GET", key).status for _ in range(2) for key in healthy_keys.values()]
    return set(statuses) != {200}, f"expected 200 from the healthy ranges; got {statuses}"


run_script(check_promise)
