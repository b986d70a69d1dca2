"""A gateway that missed a split holds requests for keys of a healthy range for its whole --retry-timeout, and then
answers 503.

Promise: RNG-2, "A down range or data shard fails only requests that need it". Not a regression: a6d2a769 corrects the
    guess only after a request has failed, and does not resend that request.
Trigger: the gateway learns the ranges, the bucket splits through another gateway, and both copies of the donor are
    killed. The root and the keys' own range are healthy.
Cause: recover_from_shard_error (bucket_handle.cpp) starts the refresh only once execute_operation has used up the retry
    timeout on the down range, and wait_before_resend then returns the error for Step::boundary. --control lets the
    gateway read every key after the split.
"""

import collections
import concurrent.futures
import time

from bucket_common import IS_CONTROL, S3Client, create_bucket, list_ranges, run_script, start_gateway
from split_common import fill_until_split, find_shard, isolate_shard

SPARE_NODES = ("n4", "n5")


def check_promise(cluster):
    cluster.start_all(6)
    cluster.run("node", "cordon", *SPARE_NODES)
    writer = create_bucket(cluster, start_gateway(cluster), "photos", "--shard-size", "1M")
    gateway = cluster.start_gateway("s3", "--threads", 1, "--retry-timeout", "10s")
    reader = S3Client(gateway.address, writer.key, "photos")
    keys = fill_until_split(cluster, writer, 4)
    earlier_ranges = list_ranges(cluster, "photos")
    for key in keys:
        reader.send_request("HEAD", key).require_success()
    keys += fill_until_split(cluster, writer, 2 * len(earlier_ranges) + 2)
    ranges = list_ranges(cluster, "photos")
    moved_keys = [key for key in keys if find_shard(earlier_ranges, key) not in (0, find_shard(ranges, key))]
    down_shard = collections.Counter(find_shard(earlier_ranges, key) for key in moved_keys).most_common(1)[0][0]
    healthy_keys = [key for key in moved_keys if find_shard(earlier_ranges, key) == down_shard]
    for key in keys if IS_CONTROL else ():
        reader.send_request("HEAD", key).require_success()
    cluster.run("node", "uncordon", *SPARE_NODES)
    isolate_shard(cluster, "photos", down_shard, SPARE_NODES)
    for name in SPARE_NODES:
        cluster.pause(name)
    for name in SPARE_NODES:
        cluster.kill(name)

    def read_object(index):
        time.sleep(index)
        start_time = time.monotonic()
        status = reader.clone().send_request("GET", healthy_keys[index % len(healthy_keys)]).status
        return status, round(time.monotonic() - start_time, 1)

    with concurrent.futures.ThreadPoolExecutor(12) as executor:
        outcomes = list(executor.map(read_object, range(12)))
    return (
        any(status != 200 for status, _ in outcomes),
        f"expected 200 for one GET per second of a healthy range; (status, seconds): {outcomes}",
    )


run_script(check_promise)
