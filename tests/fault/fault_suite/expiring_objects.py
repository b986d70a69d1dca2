"""The load of `--lifecycle`: a client overwrites objects of a split bucket at about the age at which they expire."""

import random
import time

from fault_suite.clients import BucketClient
from fault_suite.history import EMPTY, FAILED, History
from fault_suite.split_load import SPLIT_SHARD_SIZE
from fault_suite.workload import RECOVERY_TIMEOUT_SECONDS, create_volumes, repeat_until_acknowledged
from harness import wait_until

DAY_MILLISECONDS = 1000
EXPIRATION_DAYS = 3
EXPIRING_PREFIX = "1"
KEPT_KEYS = [str(index) for index in (0, *range(20, 43))]
EXPIRING_KEYS = [f"{EXPIRING_PREFIX}{index}" for index in range(24)]
MEAN_STEP_SECONDS = 0.05


class ExpiringObjects:
    """Create it while no fault persists. Only the keys that no rule selects are registers of the history."""

    def __init__(self, workload):
        self.workload, self.name = workload, f"expiring{workload.seed}"
        create_volumes(workload.cluster, [{"name": self.name, "kind": "bucket", "shard_size": SPLIT_SHARD_SIZE}])
        workload.transient_names.add(self.name)
        self.kept_client = workload.add_bucket_client(BucketClient, "kept", self.name)
        self.client = workload.add_bucket_client(BucketClient, "expiring", self.name)
        self.client.history = History()
        self.client.s3_client.put_bucket_lifecycle_configuration(Bucket=self.name, LifecycleConfiguration={"Rules": [
            {"Status": "Enabled", "Filter": {"Prefix": EXPIRING_PREFIX}, "Expiration": {"Days": EXPIRATION_DAYS}}]})
        for key in KEPT_KEYS:
            repeat_until_acknowledged(lambda: self.kept_client.write(key))
        for key in EXPIRING_KEYS:
            self.write_object(key)

    def write_object(self, key):
        start, value = time.monotonic(), self.client.create_value()
        repeat_until_acknowledged(lambda: self.client.write(key, value))
        self.workload.history.add_event("expiring_write", start, time.monotonic(), volume=self.name, key=key,
                                        value=value, lifetime=EXPIRATION_DAYS * DAY_MILLISECONDS / 1000)

    def read_object(self, key):
        read = repeat_until_acknowledged(lambda: self.client.read(key))
        self.workload.history.add_event("expiring_read", read.start, read.end, volume=self.name, key=key,
                                        value=read.value)
        return read.value

    def run_requests(self):
        generator = random.Random(f"{self.workload.seed}/{self.name}")
        while not self.workload.stop_requested.wait(generator.uniform(0, 2 * MEAN_STEP_SECONDS)):
            key = generator.choice(EXPIRING_KEYS)
            self.read_object(key)
            if generator.random() < 0.3:
                self.write_object(key)
            if generator.random() < 0.2:
                generator.choice([self.kept_client.read, self.kept_client.write])(generator.choice(KEPT_KEYS))

    def read_back(self):
        """Every selected object must expire, although faults have interrupted the passes."""
        for key in EXPIRING_KEYS:
            wait_until(lambda: self.read_object(key) == EMPTY, f"the expiration of {key} in {self.name}",
                       RECOVERY_TIMEOUT_SECONDS, 0.5)
        for key in KEPT_KEYS:
            repeat_until_acknowledged(lambda: self.kept_client.read(key, "read_final"))
        self.workload.history.operations += [operation for operation in self.client.history.operations
                                             if operation.outcome == FAILED]
        return {"expired_reads": sum(read["value"] == EMPTY
                                     for read in self.workload.history.list_events("expiring_read"))}

    def start(self):
        self.workload.start_thread(self.run_requests)
        self.workload.final_steps.append(self.read_back)
