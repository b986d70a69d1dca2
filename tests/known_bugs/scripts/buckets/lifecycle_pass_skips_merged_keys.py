"""A lifecycle pass over a split bucket leaves due objects behind, until the next midnight.

Promise: LIF-1, LIF-2, RNG-1; docs/reference/bucket-versions.md#lifecycle-rules: the rules work "in whole and in split
    buckets", and each range runs one pass "when its rules change". x-amz-expiration states when an object is due.
Trigger: No fault. A rule expires most objects of a split bucket.
Effect: The pass takes a range below 6% of the shard size, so the range gives its remaining keys to a neighbour, whose
    pass has already ended. Those objects stay readable and charged to the quota for up to another day.
Cause: The pass covers only the current bounds (src/volume/bucket/lifecycle.cpp), and an accepted slice does not
    restart the recipient's pass (src/volume/bucket/slices.cpp). --control keeps the bucket whole.
"""

import concurrent.futures
import random
import time

from bucket_common import IS_CONTROL, create_bucket, list_ranges, run_script, start_gateway

OBJECT_COUNT = 40_000


def check_promise(cluster):
    cluster.start_all(3)
    client = create_bucket(cluster, start_gateway(cluster), "logs", "--shard-size", 0 if IS_CONTROL else "1M")

    def put_objects(count):
        connection = client.clone()
        for _ in range(count):
            connection.put_object(f"{random.getrandbits(64):016x}", b"x" * 50)

    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        list(executor.map(put_objects, [OBJECT_COUNT // 4] * 4))
    time.sleep(5)
    print(f"{len(list_ranges(cluster, 'logs'))} ranges")
    client.put_lifecycle("<Filter/><Expiration><Date>2020-01-01T00:00:00Z</Date></Expiration>").require_success()
    deadline = time.monotonic() + 90  # Includes the gateway's scan a minute after its start.
    while (keys := client.list_keys()) and time.monotonic() < deadline:
        time.sleep(2)
    if keys:
        print(
            "x-amz-expiration of a remaining object:", client.send_request("HEAD", keys[0]).headers["x-amz-expiration"]
        )
    return bool(keys), f"expected 0 of {OBJECT_COUNT} due objects to outlast the pass, saw {len(keys)}"


run_script(check_promise)
