"""Kills nodes while a bucket that splits takes snapshots under load, and while it is restored (R26, R44)."""

import concurrent.futures
import itertools
import os
import threading

from harness import wait_until
from harness.s3 import S3Endpoint
from harness.splitting_bucket import SplittingBucket

NODE_NAMES = ("n0", "n1", "n2", "n3")
SIZES = (500, 32 << 10, 32 << 10, 200 << 10)


def test_snapshots_hold_a_prefix_of_dependent_puts_and_are_restored_through_crashes(create_cluster):
    cluster = create_cluster(len(NODE_NAMES))
    bucket = SplittingBucket(S3Endpoint(cluster, "--retry-timeout", "60s"), "bucket")
    is_stopped = threading.Event()

    def put_objects():
        for size in itertools.cycle(SIZES):
            bucket.put_object(os.urandom(6).hex(), size)
            if is_stopped.wait(0.01):
                return

    count_bounds = {}
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        writer = executor.submit(put_objects)
        try:
            for name in ("first", "second", "third"):
                min_count = len(bucket.objects) + 60
                wait_until(lambda: writer.done() or len(bucket.objects) >= min_count, "further puts", timeout=120)
                cluster.run("snapshot", "create", f"bucket@{name}")
                count_bounds[name] = range(min_count, len(bucket.objects) + 2)
                if name == "first":
                    cluster.restart(cluster.get_volume("bucket")["owner"])
        finally:
            is_stopped.set()
        writer.result()
    assert bucket.count_ranges() >= 2
    puts = list(bucket.objects.items())

    for name, victim_names in (("first", NODE_NAMES), ("third", [cluster.get_volume("bucket")["owner"]])):
        command = cluster.spawn("snapshot", "restore", f"bucket@{name}")
        wait_until(lambda: command.poll() is not None or cluster.run_json("snapshot", "list", "bucket")["restore"],
                   "the start of the restore", interval=0)
        assert command.poll() in (None, 0)
        for action in (cluster.kill, cluster.start):
            for victim_name in victim_names:
                action(victim_name)
        command.kill()
        command.wait()
        pages = bucket.client.get_paginator("list_objects_v2").paginate(Bucket="bucket")
        count = sum(page["KeyCount"] for page in pages)
        assert count in count_bounds[name]
        bucket.objects = dict(puts[:count])
        bucket.verify_objects(bucket.client, verifies_copies=False)
