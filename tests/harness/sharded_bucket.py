"""A bucket with small shards, and a model of its objects."""

import os

from harness.environment import wait_until

MEBIBYTE = 1 << 20
MAX_INDEX_BYTES = 128 << 10


class ShardedBucket:
    """With `fills_root`, the object "filler" makes every later large object go to a data shard."""

    def __init__(self, endpoint, name, shard_size=4 * MEBIBYTE, quota=0, fills_root=True):
        self.endpoint, self.cluster, self.name = endpoint, endpoint.cluster, name
        self.cluster.run("volume", "create", name, "--kind", "bucket", "--shard-size", shard_size, "--size", quota)
        self.key = self.cluster.run_json("key", "create", "--volume", name)
        self.client = endpoint.create_client(self.key)
        self.objects = {}
        if fills_root:
            self.put_object("filler", shard_size)

    def put_object(self, key, size):
        data = os.urandom(size)
        self.client.put_object(Bucket=self.name, Key=key, Body=data)
        self.objects[key] = data

    def get_object(self, key, **parameters):
        return self.client.get_object(Bucket=self.name, Key=key, **parameters)["Body"].read()

    def delete_object(self, key):
        self.client.delete_object(Bucket=self.name, Key=key)
        del self.objects[key]

    def list_shards(self):
        return self.cluster.get_volume(self.name)["shards"]

    def get_data_shard_bytes(self):
        return sum(shard["allocated_bytes"] for shard in self.list_shards()[1:])

    def verify_objects(self):
        listed = self.client.list_objects_v2(Bucket=self.name).get("Contents", [])
        assert {entry["Key"]: entry["Size"] for entry in listed} == {
            key: len(data) for key, data in self.objects.items()}
        assert [key for key, data in self.objects.items() if self.get_object(key) != data] == []

    def wait_for_reclamation(self, timeout=60):
        """Waits until the shards hold no more than the objects."""
        limit = sum(map(len, self.objects.values())) + MAX_INDEX_BYTES
        wait_until(lambda: self.cluster.get_volume(self.name)["allocated_bytes"] < limit,
                   f"{self.name} to shrink below {limit} bytes", timeout, interval=0.2)

    def move_shard(self, index, owner, mirror):
        self.cluster.run("move", self.name, "--shard", index, "--to", owner, expected_status=None)
        shard = self.list_shards()[index]
        if shard["mirror"] != mirror:
            self.cluster.run("move", self.name, "--shard", index, "--from", shard["mirror"], "--to", mirror)
        assert [self.list_shards()[index][role] for role in ("owner", "mirror")] == [owner, mirror]
