"""Kills the donor of a slice, or every node, at each step of its transfer, while a tenant puts objects (R31)."""

import concurrent.futures

import pytest

from harness import wait_until
from harness.s3 import S3Endpoint
from harness.splitting_bucket import SLICE_STEPS, SplittingBucket

NODE_NAMES = ("n0", "n1", "n2", "n3")


@pytest.mark.parametrize("kills_all", [False, True])
@pytest.mark.parametrize("step", SLICE_STEPS)
def test_split_continues_after_a_crash(create_cluster, step, kills_all):
    cluster = create_cluster(len(NODE_NAMES))
    bucket = SplittingBucket(S3Endpoint(cluster, "--retry-timeout", "60s"), "bucket")
    donor_name = cluster.get_volume("bucket")["owner"]
    victim_names = NODE_NAMES if kills_all else [donor_name]
    cluster.set_breakpoint(donor_name, step)
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        puts = executor.submit(bucket.put_random_objects, 100)
        cluster.wait_for_breakpoint(donor_name)
        for action in (cluster.kill, cluster.start):
            for name in victim_names:
                action(name)
        puts.result()
    wait_until(lambda: bucket.count_ranges() >= 3, "the splits")
    bucket.verify_objects(bucket.client, verifies_copies=False)
