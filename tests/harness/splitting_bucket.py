"""A bucket whose shards hold a few small objects, and a model of its objects."""

import concurrent.futures
import os
import random

import botocore.exceptions

from harness.s3 import expect_s3_error

SHARD_SIZE = 1 << 20
OBJECT_SIZE = 32 << 10
SLICE_STEPS = ("slice_detached", "slice_decided")


class SplittingBucket:
    def __init__(self, endpoint, name, *arguments, key=None, shard_size=SHARD_SIZE):
        self.cluster, self.name, self.objects = endpoint.cluster, name, {}
        self.snapshots = {}  # The objects of each.
        self.cluster.run("volume", "create", name, "--kind", "bucket", "--shard-size", shard_size, *arguments)
        self.key = key or self.cluster.run_json("key", "create", "--volume", name)
        self.client = endpoint.create_client(self.key)

    def put_object(self, key, size=OBJECT_SIZE, **arguments):
        data = os.urandom(size)
        self.client.put_object(Bucket=self.name, Key=key, Body=data, **arguments)
        self.objects[key] = data

    def put_random_objects(self, count, directory_count=5, size=OBJECT_SIZE):
        keys = [f"d{random.randrange(directory_count)}/{random.getrandbits(48):x}" for _ in range(count)]
        run_concurrently(lambda key: self.put_object(key, size), keys)

    def fill_quota(self):
        """Returns the number of objects once each of eight writers has been refused."""
        def put_until_refused(_):
            with expect_s3_error("QuotaExceeded"):
                while True:
                    try:
                        self.put_object(f"{random.getrandbits(48):012x}")
                    except botocore.exceptions.ClientError as error:
                        if error.response["Error"]["Code"] != "SlowDown":
                            raise

        run_concurrently(put_until_refused, range(8))
        return len(self.objects)

    def delete_objects(self, keys):
        reply = self.client.delete_objects(Bucket=self.name, Delete={"Objects": [{"Key": key} for key in keys]})
        assert sorted(entry["Key"] for entry in reply["Deleted"]) == sorted(keys)
        for key in list(keys):
            del self.objects[key]

    def create_snapshot(self, name):
        self.cluster.run("snapshot", "create", f"{self.name}@{name}")
        self.snapshots[name] = dict(self.objects)

    def restore_snapshot(self, name):
        self.cluster.run("snapshot", "restore", f"{self.name}@{name}")
        self.objects = dict(self.snapshots[name])

    def list_shard_sizes(self):
        return [shard["allocated_bytes"] for shard in self.cluster.get_volume(self.name)["shards"]]

    def list_ranges(self):
        return self.cluster.run_json("volume", "ranges", self.name)["ranges"]

    def count_ranges(self):
        return len(self.list_ranges())

    def verify_objects(self, client, verifies_copies=True):
        for page_size in (7, 1000):
            pages = list(client.get_paginator("list_objects_v2").paginate(Bucket=self.name, MaxKeys=page_size))
            assert [entry["Key"] for page in pages for entry in page["Contents"]] == sorted(self.objects)
            assert {page["KeyCount"] for page in pages[:-1]} <= {page_size}
        contents = run_concurrently(lambda key: client.get_object(Bucket=self.name, Key=key)["Body"].read(),
                                    self.objects)
        assert contents == list(self.objects.values())
        headers = client.head_bucket(Bucket=self.name)["ResponseMetadata"]["HTTPHeaders"]
        assert int(headers.get("x-fhv-object-count", len(self.objects))) == len(self.objects)
        if verifies_copies:
            self.cluster.run("verify", self.name)


def run_concurrently(function, arguments):
    with concurrent.futures.ThreadPoolExecutor(8) as executor:
        return list(executor.map(function, arguments))
