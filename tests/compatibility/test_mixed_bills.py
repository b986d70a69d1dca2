"""A tenant's counters while only some owners of a bucket's shards run the previous release."""

import os

import pytest

from harness import BINARY
from harness.files import RETRY_OPTIONS
from harness.s3 import S3Endpoint

pytestmark = pytest.mark.large
OBJECT_SIZE = 3 << 20


def test_put_counts_once_whichever_owners_are_upgraded(create_cluster, previous_binary):
    cluster = create_cluster(4, binary=previous_binary)
    cluster.binary = BINARY
    for name in "n1", "n2", "n3":
        cluster.restart(name)
    cluster.run("volume", "create", "data", "--kind", "bucket", "--tenant", "acme", "--shard-size", "64M")
    client = S3Endpoint(cluster, *RETRY_OPTIONS).create_client(cluster.run_json("key", "create", "--volume", "data"))

    def put_object(key):
        initial_bytes = cluster.run_json("tenant", "usage", "acme")["received_bytes"]
        client.put_object(Bucket="data", Key=key, Body=os.urandom(OBJECT_SIZE))
        return cluster.run_json("tenant", "usage", "acme")["received_bytes"] - initial_bytes

    for index in range(30):
        if len(cluster.get_volume("data")["shards"]) > 1:
            break
        put_object(f"filler{index}")
    for root_owner, data_owner in ("n0", "n1"), ("n1", "n0"), ("n1", "n2"):
        shards = cluster.wait_until_healthy("data")["shards"]
        assert len(shards) > 1
        for index, shard in enumerate(shards):
            owner = data_owner if index else root_owner
            if shard["owner"] != owner:
                cluster.run("move", "data", "--shard", index, "--to", owner)
        assert put_object(f"{root_owner}-{data_owner}") == OBJECT_SIZE
