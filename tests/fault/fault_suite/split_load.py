"""Keeps the buckets of --split-buckets splitting and merging, so that their recorded keys change shards."""

import contextlib
import os
import random

SPLIT_SHARD_SIZE = 256 << 10
FILLER_SIZE = 32 << 10
FILLER_COUNT = 24
MERGE_SECONDS = 4


def run_split_load(workload, name):
    """Stores and deletes unrecorded objects beside one recorded key at a time."""
    client = workload.clients[name][-1]
    generator = random.Random(f"{workload.seed}/{name}/splits")
    while not workload.stop_requested.is_set():
        prefix = generator.choice(workload.keys)
        keys = [f"{prefix}-filler{index}" for index in generator.sample(range(100), FILLER_COUNT)]
        with contextlib.suppress(*client.error_types):
            for key in keys:
                client.s3_client.put_object(Bucket=name, Key=key, Body=os.urandom(FILLER_SIZE))
        with contextlib.suppress(*client.error_types):
            client.s3_client.delete_objects(Bucket=name, Delete={"Objects": [{"Key": key} for key in keys]})
        workload.stop_requested.wait(generator.uniform(0, MERGE_SECONDS))
