"""The load of `--rate-limits`: clients that never pause, on a disk, a sharded disk and a bucket with an IOPS limit."""

import random
import time

from fault_suite.clients import BlockClient, BucketClient, get_offset
from fault_suite.sharded_disks import SMALL_SHARD_SIZE
from fault_suite.workload import RETRY_TIMEOUTS, create_volumes, repeat_until_acknowledged

IOPS_LIMIT = 10
KEYS = [str(index) for index in range(0, 24, 2)]
FAILURE_PAUSE_SECONDS = 0.05


class LimitedTenants:
    """Create it while no fault persists."""

    def __init__(self, workload):
        self.workload = workload
        disk_names = [f"throttled{workload.seed}-{suffix}" for suffix in ("whole", "sharded")]
        bucket_name = f"throttled{workload.seed}-bucket"
        create_volumes(workload.cluster, [
            {"name": disk_names[0], "kind": "block"},
            {"name": disk_names[1], "kind": "block", "size": get_offset(24), "shard_size": SMALL_SHARD_SIZE},
            {"name": bucket_name, "kind": "bucket"}])
        workload.transient_names.update([*disk_names, bucket_name])
        gateway = workload.get_endpoint("block", RETRY_TIMEOUTS[-1])
        self.clients = [*(BlockClient(workload.history, "throttled", name, gateway) for name in disk_names),
                        workload.add_bucket_client(BucketClient, "throttled", bucket_name)]
        for client in self.clients:
            for key in KEYS:
                repeat_until_acknowledged(lambda: client.write(key))
            workload.cluster.run("volume", "limit", client.volume, "--iops", IOPS_LIMIT)

    def run_client(self, client):
        generator = random.Random(f"{self.workload.seed}/{client.volume}")
        start, pause_seconds = time.monotonic(), 0
        while not self.workload.stop_requested.wait(pause_seconds):
            operation = generator.choice([client.read, client.write])(generator.choice(KEYS))
            pause_seconds = FAILURE_PAUSE_SECONDS if operation.detail else 0
        self.workload.history.add_event("rate_limit", start, time.monotonic(), volume=client.volume, iops=IOPS_LIMIT)

    def read_back(self):
        for client in self.clients:
            for key in KEYS:
                repeat_until_acknowledged(lambda: client.read(key, "read_final"))
            client.close()
        return {}

    def start(self):
        for client in self.clients:
            self.workload.start_thread(self.run_client, client)
        self.workload.final_steps.append(self.read_back)
