"""The load of `--bucket-snapshots`. S3 cannot read a snapshot, so each one is restored in order to read it."""

import itertools
import random
import time
from concurrent.futures import ThreadPoolExecutor

from fault_suite.clients import BucketClient
from fault_suite.history import OK, History, Operation
from fault_suite.probed_commands import ProbedCommands
from fault_suite.split_load import SPLIT_SHARD_SIZE
from fault_suite.workload import COMMAND_TIMEOUT_SECONDS, create_volumes, repeat_until_acknowledged
from harness import wait_until

ROUND_KEY_COUNT = 8
MAX_DEPENDENT_WRITE_COUNT = 200


class BucketSnapshotCycle:
    """Each round writes new keys of a bucket that splits, since a restore would break their histories."""

    def __init__(self, workload):
        self.workload, self.name = workload, f"snapshot-bucket{workload.seed}"
        create_volumes(workload.cluster, [{"name": self.name, "kind": "bucket", "shard_size": SPLIT_SHARD_SIZE}])
        workload.transient_names.add(self.name)
        self.writer = workload.add_bucket_client(BucketClient, "dependent", self.name)
        self.reader = workload.add_bucket_client(BucketClient, "restored", self.name)
        self.reader.history = History()
        self.commands = ProbedCommands(workload, random.Random(f"{workload.seed}/{self.name}"))
        self.first_snapshot = None

    def write_keys(self, keys):
        for key in keys:
            repeat_until_acknowledged(lambda: self.writer.write(key))

    def create_snapshot(self, path, keys):
        """Returns the start and the end of the command, or None if it has failed."""
        with ThreadPoolExecutor(1) as executor:
            start = time.monotonic()
            creation = executor.submit(self.workload.record_command, "bucket_snapshot", "snapshot", "create", path)
            for key in itertools.islice(itertools.cycle(keys), MAX_DEPENDENT_WRITE_COUNT):
                if creation.done() or self.writer.write(key).outcome != OK:
                    break
            return creation.result() and (start, time.monotonic())

    def check_snapshot(self, path, keys, interval):
        """A probe would count as a client, and prevent the restore."""
        wait_until(lambda: self.commands.run_command("bucket_restore", ["snapshot", "restore", path], lambda: None),
                   f"the restore of {path}", COMMAND_TIMEOUT_SECONDS, 1)
        values = {key: repeat_until_acknowledged(lambda: self.reader.read(key)).value for key in keys}
        self.workload.history.operations.extend(
            [Operation(path, "bucket", self.name, key, "read", value, *interval) for key, value in values.items()])
        self.workload.history.add_event("snapshot", *interval, volume=self.name, path=path, values=values)

    def run_round(self, index):
        path = f"{self.name}@s{index}"
        keys = [str(index * ROUND_KEY_COUNT + offset) for offset in range(ROUND_KEY_COUNT)]
        self.write_keys(keys)
        interval = self.create_snapshot(path, keys)
        self.write_keys(keys)
        for key in keys:
            repeat_until_acknowledged(lambda: self.writer.read(key, "read_final"))
        if not interval:
            return
        self.check_snapshot(path, keys, interval)
        if self.first_snapshot:
            self.workload.record_command("bucket_snapshot_delete", "snapshot", "delete", path)
        else:
            self.first_snapshot = (path, keys, interval)

    def run_rounds(self):
        for index in itertools.count():
            self.run_round(index)
            if self.workload.stop_requested.is_set():
                return

    def read_back(self):
        """The first snapshot has outlasted every fault and split."""
        if self.first_snapshot:
            self.check_snapshot(*self.first_snapshot)
        return {}

    def start(self):
        self.workload.start_thread(self.run_rounds)
        self.workload.final_steps.append(self.read_back)
