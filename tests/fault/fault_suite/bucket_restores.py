"""Restores a split bucket to one of three snapshots, and compares all its objects after each command."""

import json
import random
import time

from fault_suite.clients import BucketClient
from fault_suite.probed_commands import ProbedCommands
from fault_suite.split_load import SPLIT_SHARD_SIZE
from fault_suite.tree_restores import make_files
from fault_suite.workload import RECOVERY_TIMEOUT_SECONDS, RETRY_TIMEOUTS, create_volumes, repeat_until_success
from harness import wait_until

ENDED_KEY_CODES = ("InvalidAccessKeyId", "SignatureDoesNotMatch")
FILLER_COUNT = 8
FILLER_SIZE = 32 << 10


def make_objects(value):
    """Each snapshot has more small objects than the previous one, so the ranges of no two have the same bounds."""
    fillers = {f"own{value}/filler{index}": bytes([value]) * FILLER_SIZE for index in range(value * FILLER_COUNT)}
    return {**make_files(value), **fillers}


class BucketAccess:
    """Repeats each function until no request of it fails. `key_arguments` are those of `fhv key create`."""

    def __init__(self, workload, *key_arguments):
        self.workload, self.key_arguments = workload, key_arguments
        self.key = workload.cluster.run_json("key", "create", *key_arguments)
        self.clients = {}  # By the retry timeout and the access key.

    def try_function(self, function, retry_timeout=RETRY_TIMEOUTS[-1]):
        """Returns a list with the result of `function`, which gets a boto3 client, or None."""
        if (identity := (retry_timeout, self.key["access_key"])) not in self.clients:
            self.clients[identity] = self.workload.get_endpoint("bucket", retry_timeout).create_client(self.key)
        try:
            return [function(self.clients[identity])]
        except BucketClient.error_types as error:
            if any(code in str(error) for code in ENDED_KEY_CODES):  # --all-operations rotates cluster.secret.
                result = self.workload.cluster.run("key", "create", *self.key_arguments, "--json", expected_status=None)
                self.key = json.loads(result.stdout) if result.returncode == 0 else self.key
            return None

    def call_function(self, function):
        return wait_until(lambda: self.try_function(function), f"access to {self.key_arguments}",
                          RECOVERY_TIMEOUT_SECONDS)[0]

    def write_objects(self, name, objects):
        def write_all(client):
            for key in set(list_keys(client, name)) - set(objects):
                client.delete_object(Bucket=name, Key=key)
            for key, data in objects.items():
                client.put_object(Bucket=name, Key=key, Body=data)

        self.call_function(write_all)

    def read_objects(self, name):
        return self.call_function(lambda client: read_objects(client, name))


def list_keys(client, name):
    return [entry["Key"] for entry in client.list_objects_v2(Bucket=name).get("Contents", [])]


def read_objects(client, name):
    return {key: client.get_object(Bucket=name, Key=key)["Body"].read() for key in list_keys(client, name)}


def create_snapshots(access, name):
    """Returns the objects of each snapshot of the existing bucket `name`, by the snapshot's name."""
    snapshots = {value: make_objects(value) for value in (1, 2, 3)}
    for value, objects in snapshots.items():
        access.write_objects(name, objects)
        repeat_until_success(access.workload.cluster, "snapshot", "create", f"{name}@{value}")
    return snapshots


class BucketRestoreCycle:
    def __init__(self, workload):
        self.workload, self.name = workload, f"restored-bucket{workload.seed}"
        self.generator = random.Random(f"{workload.seed}/bucket_restores")
        create_volumes(workload.cluster, [{"name": self.name, "kind": "bucket", "shard_size": SPLIT_SHARD_SIZE}])
        workload.transient_names.add(self.name)
        self.access = BucketAccess(workload, "--volume", self.name)
        self.snapshots = create_snapshots(self.access, self.name)

    def run_restores(self):
        """No client probes meanwhile, since a restore waits until the requests have stopped."""
        commands, possible_values = ProbedCommands(self.workload, self.generator), {max(self.snapshots)}
        while not self.workload.stop_requested.wait(self.generator.uniform(0, 0.5)):
            value, start = self.generator.choice(list(self.snapshots)), time.monotonic()
            arguments = ["snapshot", "restore", f"{self.name}@{value}"]
            is_done = commands.run_command("bucket_restore", arguments, probe=lambda: None)
            possible_values = {value} if is_done else possible_values | {value}
            objects = self.access.read_objects(self.name)
            # The request of a command that did not succeed can arrive between two gets.
            while not is_done and objects != (later_objects := self.access.read_objects(self.name)):
                objects = later_objects
            self.workload.history.add_event(
                "restore", start, time.monotonic(), volume=self.name, possible_values=sorted(possible_values),
                values=[value for value, expected in self.snapshots.items() if objects == expected])
