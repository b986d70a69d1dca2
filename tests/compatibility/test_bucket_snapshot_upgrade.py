"""A bucket gets no snapshot while a node or a gateway of the previous release runs."""

import pytest

from harness import BINARY
from harness.s3 import S3Endpoint
from harness.splitting_bucket import SplittingBucket

pytestmark = pytest.mark.large
NODE_NAMES = ("n0", "n1", "n2", "n3")


def test_first_snapshot_waits_for_every_node_and_gateway(create_cluster, previous_binary):
    cluster = create_cluster(len(NODE_NAMES), binary=previous_binary)
    previous_endpoint = S3Endpoint(cluster, "--retry-timeout", "60s")
    bucket = SplittingBucket(previous_endpoint, "bucket")
    bucket.put_random_objects(10, size=300 << 10)
    cluster.binary = BINARY

    def read_refusal():
        return cluster.run("snapshot", "create", "bucket@s", expected_status=1).stderr

    for node_name in NODE_NAMES:
        assert "needs every node to be upgraded" in read_refusal()
        cluster.restart(node_name)
        cluster.wait_until_healthy("bucket")
    bucket.put_object("small")
    assert "needs every gateway and orchestrator to be upgraded" in read_refusal()
    previous_endpoint.gateway.stop()
    bucket.client = S3Endpoint(cluster, "--retry-timeout", "60s").create_client(bucket.key)
    bucket.create_snapshot("s")
    bucket.delete_objects(list(bucket.objects))
    bucket.restore_snapshot("s")
    bucket.verify_objects(bucket.client)
