"""A gateway of the previous release runs the lifecycle rules of a split bucket whose nodes are upgraded."""

import datetime

from harness import BINARY, wait_until
from harness.s3 import S3Endpoint
from harness.splitting_bucket import SplittingBucket


def test_previous_gateway_expires_the_objects_of_every_range(create_cluster, previous_binary):
    cluster = create_cluster(4, binary=previous_binary)
    bucket = SplittingBucket(S3Endpoint(cluster, "--retry-timeout", "60s"), "logs")
    while bucket.count_ranges() < 3:
        bucket.put_random_objects(16)
    cluster.binary = BINARY
    for name in ("n0", "n1", "n2", "n3"):
        cluster.restart(name)
        cluster.wait_until_healthy("logs")
    bucket.client.put_bucket_lifecycle_configuration(Bucket="logs", LifecycleConfiguration={"Rules": [
        {"Status": "Enabled", "Filter": {}, "Expiration": {"Date": datetime.datetime(2020, 1, 1)}}]})
    wait_until(lambda: bucket.client.list_objects_v2(Bucket="logs")["KeyCount"] == 0, "the expiration", 60)
