"""Buckets with versions under a compliance lock."""

import datetime

from harness.s3 import S3Endpoint
from harness.splitting_bucket import SplittingBucket

ROOT_NODES = ("n0", "n1", "n2")
RANGE_NODES = ("n3", "n4", "n5")


def enable_object_lock(bucket):
    name = bucket.name
    bucket.client.put_bucket_versioning(Bucket=name, VersioningConfiguration={"Status": "Enabled"})
    bucket.client.put_object_lock_configuration(Bucket=name, ObjectLockConfiguration={"ObjectLockEnabled": "Enabled"})


def put_locked_object(bucket, mode, key="a"):
    until_date = datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(days=365)
    bucket.put_object(key, ObjectLockMode=mode, ObjectLockRetainUntilDate=until_date)


def create_bucket_with_isolated_root(cluster):
    """Returns an endpoint, and a split bucket whose root is on ROOT_NODES and whose range shards are on RANGE_NODES."""
    endpoint = S3Endpoint(cluster, "--retry-timeout", "60s")
    cluster.run("node", "cordon", *RANGE_NODES)
    bucket = SplittingBucket(endpoint, "data")
    cluster.run("node", "uncordon", *RANGE_NODES)
    cluster.run("node", "cordon", *ROOT_NODES)
    while bucket.count_ranges() < 2:
        bucket.put_random_objects(16)
    return endpoint, bucket


def lock_outer_ranges(bucket):
    """Locks a version in the first and in the last range, at most one of which is the root's."""
    enable_object_lock(bucket)
    for key in ("a", "z"):
        put_locked_object(bucket, "COMPLIANCE", key)


def count_range_owners(cluster):
    return sum(node["owner_count"] for node in cluster.run_json("node", "list")["nodes"] if node["name"] in RANGE_NODES)
