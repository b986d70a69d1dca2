"""The load of `--tenant`: a tenant with a sharded disk and a bucket, which is billed, suspended and resumed."""

import json
import random
import time

from fault_suite.clients import BlockClient, BucketClient, get_offset
from fault_suite.history import REFUSED
from fault_suite.sharded_disks import SMALL_SHARD_SIZE
from fault_suite.workload import RETRY_TIMEOUTS, create_volumes, repeat_until_acknowledged, repeat_until_success

KEYS = [str(index) for index in range(24)]
SUSPENSION_PROBABILITY = 0.3


class SuspendedBlockClient(BlockClient):
    def classify_error(self, error, is_sent):
        return REFUSED if error.errno == "EPERM" else super().classify_error(error, is_sent)


class SuspendedBucketClient(BucketClient):
    OUTCOMES = {**BucketClient.OUTCOMES, "AccountProblem": REFUSED}


class MeteredTenant:
    """Create it while no fault persists."""

    def __init__(self, workload):
        self.workload, self.name = workload, f"tenant{workload.seed}"
        disk_name, bucket_name = self.volume_names = [f"{self.name}-disk", f"{self.name}-bucket"]
        create_volumes(workload.cluster, [
            {"name": disk_name, "kind": "block", "size": get_offset(len(KEYS)), "shard_size": SMALL_SHARD_SIZE,
             "tenant": self.name},
            {"name": bucket_name, "kind": "bucket", "tenant": self.name}])
        workload.transient_names.update([*self.volume_names, f"tenant_keys.{self.name}"])
        self.clients = [SuspendedBlockClient(workload.history, "metered", disk_name,
                                             workload.get_endpoint("block", RETRY_TIMEOUTS[-1])),
                        workload.add_bucket_client(SuspendedBucketClient, "metered", bucket_name)]
        self.write_all_keys()

    def write_all_keys(self):
        for client in self.clients:
            for key in KEYS:
                repeat_until_acknowledged(lambda: client.write(key))

    def run_client(self, client):
        generator = random.Random(f"{self.workload.seed}/{client.volume}")
        while not self.workload.stop_requested.wait(generator.uniform(0, 2 * self.workload.interval)):
            (client.read if generator.random() < 0.3 else client.write)(generator.choice(KEYS))

    def record_usage(self, **fields):
        start = time.monotonic()
        result = self.workload.cluster.run("tenant", "usage", self.name, "--json", expected_status=None)
        if result.returncode == 0:
            self.workload.history.add_event("usage", start, time.monotonic(), volumes=self.volume_names,
                                            received_bytes=json.loads(result.stdout)["received_bytes"], **fields)
        return result.returncode == 0

    def suspend_briefly(self):
        """The tenant may be suspended during the event `suspension`, and must be between its two further times."""
        start = time.monotonic()
        repeat_until_success(self.workload.cluster, "tenant", "suspend", self.name)
        suspended_time = time.monotonic()
        time.sleep(1)
        resuming_time = time.monotonic()
        repeat_until_success(self.workload.cluster, "tenant", "resume", self.name)
        self.workload.history.add_event("suspension", start, time.monotonic(), volumes=self.volume_names,
                                        suspended_time=suspended_time, resuming_time=resuming_time)

    def run_commands(self):
        generator = random.Random(f"{self.workload.seed}/{self.name}")
        while not self.workload.stop_requested.wait(generator.uniform(0, 2)):
            self.record_usage()
            if generator.random() < SUSPENSION_PROBABILITY:
                self.suspend_briefly()

    def read_back(self):
        """No fault remains, so the second report must have grown by exactly the writes since the first."""
        for client in self.clients:
            for key in KEYS:
                repeat_until_acknowledged(lambda: client.read(key))
        assert self.record_usage()
        self.write_all_keys()
        assert self.record_usage(is_exact=True)
        for client in self.clients:
            for key in KEYS:
                repeat_until_acknowledged(lambda: client.read(key, "read_final"))
            client.close()
        return {"billed_bytes": self.workload.history.list_events("usage")[-1]["received_bytes"]}

    def start(self):
        for client in self.clients:
            self.workload.start_thread(self.run_client, client)
        self.workload.start_thread(self.run_commands)
        self.workload.final_steps.append(self.read_back)
