"""A split makes a key with many versions unavailable until all of them are copied.

Promise: RNG-1; docs/reference/buckets.md#ranges: slices have "64 to 2,048 records ... or 1 MiB", and "Both owners
    refuse its keys for two replicated writes. The gateway waits for that for up to 5 s, even without --retry-timeout."
Trigger: No fault. A versioned bucket has one key with 2,500 versions of 100 KiB, as a state file gets, and reaches its
    shard size. The nodes' links have 200 Mbit/s.
Effect: Requests for the key answer 503 for as long as the links need for all its versions. That time has no bound: a
    key can hold a whole shard, of 64 GiB by default.
Cause: src/volume/bucket/slices.cpp puts all versions of a key into one slice, and :172 detaches it before the first
    page is copied. --control spreads the same objects over distinct keys.
"""

import collections
import concurrent.futures
import os
import threading
import time

from bucket_common import IS_CONTROL, KIB, create_bucket, list_ranges, run_script, start_gateway

VERSION_COUNT = 2500


def check_promise(cluster):
    cluster.start_all(4, link_rate="200mbit")
    client = create_bucket(cluster, start_gateway(cluster), "states", "--shard-size", "300M")
    client.set_versioning("Enabled")
    content = os.urandom(100 * KIB)

    def put_objects(keys):
        with concurrent.futures.ThreadPoolExecutor(4) as executor:

            def put_batch(batch):
                connection = client.clone()
                for key in batch:
                    connection.put_object(key, content)

            list(executor.map(put_batch, [keys[index::4] for index in range(4)]))

    put_objects(["z"] + [f"state-{index:04}" if IS_CONTROL else "state-0000" for index in range(VERSION_COUNT)])
    statuses, outages, is_finished = collections.Counter(), [0.0], threading.Event()

    def poll_key():
        connection, success_time = client.clone(), time.monotonic()
        while not is_finished.wait(0.05):
            status = connection.send_request("HEAD", "state-0000").status
            statuses[status] += 1
            outages.append(time.monotonic() - success_time)
            if status == 200:
                success_time = time.monotonic()

    poller = threading.Thread(target=poll_key)
    poller.start()
    put_objects([f"t-{os.urandom(4).hex()}" for _ in range(700)])
    time.sleep(25)
    is_finished.set()
    poller.join()
    assert len(list_ranges(cluster, "states")) > 1, "the bucket has not split"
    return (
        max(outages) > 5,
        f"expected the key to be refused for at most 5 s, saw {max(outages):.1f} s, with the statuses {dict(statuses)}",
    )


run_script(check_promise)
