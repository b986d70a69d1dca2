"""The load of `--bucket-imports`: full and incremental imports of a split bucket, beside a client that reads it."""

import itertools
import random
import time

from fault_suite.bucket_restores import BucketAccess, create_snapshots, read_objects
from fault_suite.probed_commands import ProbedCommands
from fault_suite.split_load import SPLIT_SHARD_SIZE
from fault_suite.workload import RETRY_TIMEOUTS, create_volumes


class BucketImportCycle:
    """The buckets have a tenant, whose key opens each one from the instant at which it is served."""

    def __init__(self, workload):
        self.workload, self.name = workload, f"exported-bucket{workload.seed}"
        self.generator = random.Random(f"{workload.seed}/bucket_imports")
        self.commands = ProbedCommands(workload, self.generator)
        tenant = f"importer{workload.seed}"
        create_volumes(workload.cluster, [{"name": self.name, "kind": "bucket", "shard_size": SPLIT_SHARD_SIZE,
                                           "tenant": tenant}])
        workload.transient_names.update([self.name, f"tenant_keys.{tenant}"])
        self.access = BucketAccess(workload, "--tenant", tenant)
        self.snapshots = create_snapshots(self.access, self.name)
        self.stream_paths = {value: workload.cluster.root / f"{self.name}-{value}" for value in self.snapshots}
        for base, value in itertools.pairwise([None, *self.snapshots]):
            with self.stream_paths[value].open("wb") as stream:
                workload.cluster.run("snapshot", "export", f"{self.name}@{value}",
                                     *(["--since", base] if base else []), stdout=stream)
        self.possible_values = []

    def add_reading(self, name, start, values):
        """An import that a client has seen is never rolled back."""
        self.workload.history.add_event("import", start, time.monotonic(), volume=name,
                                        possible_values=self.possible_values, values=values)
        if values == self.possible_values[-1:]:
            self.possible_values = values

    def probe_bucket(self, name):
        """Reads one of the objects that every snapshot has, with a content that names the snapshot."""
        key = self.generator.choice(sorted(set.intersection(*map(set, self.snapshots.values()))))
        start = time.monotonic()

        def read_object(client):
            try:
                return client.get_object(Bucket=name, Key=key)["Body"].read()
            except client.exceptions.NoSuchKey:
                return None

        if result := self.access.try_function(read_object, RETRY_TIMEOUTS[0]):
            self.add_reading(name, start, [value for value, objects in self.snapshots.items()
                                           if objects[key] == result[0]])

    def read_bucket(self, name, must_exist):
        """Returns False if the bucket is not served and need not exist."""
        start = time.monotonic()
        if must_exist:
            objects = self.access.read_objects(name)
        elif result := self.access.try_function(lambda client: read_objects(client, name), RETRY_TIMEOUTS[0]):
            [objects] = result
        else:
            return False
        # The commit of a command that did not succeed can arrive between two gets.
        while len(self.possible_values) > 1 and objects != (later_objects := self.access.read_objects(name)):
            objects = later_objects
        self.add_reading(name, start, [value for value, expected in self.snapshots.items() if objects == expected])
        return True

    def import_streams(self, name):
        """Stops after the first stream that has not taken effect."""
        base_values = []
        for value, path in self.stream_paths.items():
            self.possible_values = [*base_values, value]
            with path.open("rb") as stream:
                is_done = self.commands.run_command("bucket_increment" if base_values else "bucket_full_import",
                                                    ["snapshot", "import", name], lambda: self.probe_bucket(name),
                                                    stdin=stream)
            if is_done:
                self.possible_values = [value]
            if not self.read_bucket(name, must_exist=is_done or bool(base_values)) or self.possible_values != [value]:
                return
            base_values = [value]

    def run_imports(self):
        for index in itertools.count():
            name = f"imported-bucket{self.workload.seed}-{index}"
            self.workload.transient_names.add(name)
            self.import_streams(name)
            self.workload.record_command("bucket_import_delete", "volume", "delete", "--force", name)
            if self.workload.stop_requested.wait(self.generator.uniform(0, 1)):
                return
