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


class BucketRestoreCycle:
    def __init__(self, workload):
        self.workload, self.name = workload, f"restored-bucket{workload.seed}"
        self.generator = random.Random(f"{workload.seed}/bucket_restores")
        create_volumes(workload.cluster, [{"name": self.name, "kind": "bucket", "shard_size": SPLIT_SHARD_SIZE}])
        workload.transient_names.add(self.name)
        self.key = workload.cluster.run_json("key", "create", "--volume", self.name)
        self.snapshots = {value: make_objects(value) for value in (1, 2, 3)}
        for value, objects in self.snapshots.items():
            self.use_bucket(lambda client: self.write_objects(client, objects))
            repeat_until_success(workload.cluster, "snapshot", "create", f"{self.name}@{value}")

    def use_bucket(self, function):
        def try_function():
            try:
                return [function(self.workload.get_endpoint("bucket", RETRY_TIMEOUTS[-1]).create_client(self.key))]
            except BucketClient.error_types as error:
                if any(code in str(error) for code in ENDED_KEY_CODES):  # --all-operations rotates cluster.secret.
                    result = self.workload.cluster.run("key", "create", "--volume", self.name, "--json",
                                                       expected_status=None)
                    self.key = json.loads(result.stdout) if result.returncode == 0 else self.key
                return None

        return wait_until(try_function, f"access to {self.name}", RECOVERY_TIMEOUT_SECONDS)[0]

    def list_keys(self, client):
        return [entry["Key"] for entry in client.list_objects_v2(Bucket=self.name).get("Contents", [])]

    def write_objects(self, client, objects):
        for key in set(self.list_keys(client)) - set(objects):
            client.delete_object(Bucket=self.name, Key=key)
        for key, data in objects.items():
            client.put_object(Bucket=self.name, Key=key, Body=data)

    def read_objects(self, client):
        return {key: client.get_object(Bucket=self.name, Key=key)["Body"].read() for key in self.list_keys(client)}

    def run_restores(self):
        """No client probes meanwhile, since a restore waits until the requests have stopped."""
        commands, possible_values = ProbedCommands(self.workload, self.generator), {max(self.snapshots)}
        while not self.workload.stop_requested.wait(self.generator.uniform(0, 0.5)):
            value, start = self.generator.choice(list(self.snapshots)), time.monotonic()
            arguments = ["snapshot", "restore", f"{self.name}@{value}"]
            is_done = commands.run_command("bucket_restore", arguments, probe=lambda: None)
            possible_values = {value} if is_done else possible_values | {value}
            objects = self.use_bucket(self.read_objects)
            # The request of a command that did not succeed can arrive between two gets.
            while not is_done and objects != (later_objects := self.use_bucket(self.read_objects)):
                objects = later_objects
            self.workload.history.add_event(
                "restore", start, time.monotonic(), volume=self.name, possible_values=sorted(possible_values),
                values=[value for value, expected in self.snapshots.items() if objects == expected])
