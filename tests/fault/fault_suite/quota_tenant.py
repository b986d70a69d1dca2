"""The load of `--quotas`: two buckets and a creator of disks compete for one tenant's total quota.

An `allocation` event is one object or disk. It may count from `start` to `end`, and does from `stored_time` to
`deleting_time`, if it has those. A `quota_refusal` event is a request that was refused for a quota.
"""

import itertools
import random
import time

from fault_suite.clients import BucketClient, get_size
from fault_suite.history import EMPTY, FAILED, OK, REFUSED, History
from fault_suite.split_load import SPLIT_SHARD_SIZE
from fault_suite.workload import (RECOVERY_TIMEOUT_SECONDS, create_volumes, repeat_until_acknowledged,
                                  repeat_until_success)
from harness import wait_until

TENANT_QUOTA = 1 << 20
BUCKET_QUOTA = 640 << 10  # Of the bucket that splits.
MIN_OBJECT_SIZE = 1 << 10  # What a smaller one counts.
DISK_SIZE = 128 << 10
MAX_DISK_COUNT = 2
FAILED_CREATION_SECONDS = 120  # For which its size stays held.
PERMANENT_KEY = "0"  # SecretRotation sends its puts to it.


class QuotaClient(BucketClient):
    OUTCOMES = {**BucketClient.OUTCOMES, "QuotaExceeded": REFUSED}


class QuotaTenant:
    """Create it while no fault persists."""

    def __init__(self, workload):
        self.workload, self.name = workload, f"limited{workload.seed}"
        bucket_names = [f"{self.name}-split", f"{self.name}-whole"]
        self.quotas = {self.name: TENANT_QUOTA, bucket_names[0]: BUCKET_QUOTA}
        create_volumes(workload.cluster, [
            {"name": name, "kind": "bucket", "tenant": self.name, "size": self.quotas.get(name, 0), "shard_size": size}
            for name, size in zip(bucket_names, [SPLIT_SHARD_SIZE, 0])])
        workload.cluster.run("tenant", "quota", self.name, "--total-size", TENANT_QUOTA)
        workload.transient_names.update([*bucket_names, f"tenant_keys.{self.name}"])
        self.clients = [workload.add_bucket_client(QuotaClient, "quota", name) for name in bucket_names]
        self.permanent_allocations = []
        for client in self.clients:
            write = repeat_until_acknowledged(lambda: client.write(PERMANENT_KEY))
            self.permanent_allocations.append(
                self.make_allocation(client.volume, get_size(PERMANENT_KEY), write.start, stored_time=write.end))
            client.history = History()

    def make_allocation(self, volume, size, start, **fields):
        quotas = {name: quota for name, quota in self.quotas.items() if name in (self.name, volume)}
        return {"volume": volume, "quotas": quotas, "size": max(size, MIN_OBJECT_SIZE), "start": start, **fields}

    def add_event(self, event_type, allocation, **fields):
        self.workload.history.add_event(event_type, **{**allocation, "end": time.monotonic(), **fields})

    def delete_object(self, client, allocation):
        deleting_time = time.monotonic()
        repeat_until_acknowledged(lambda: client.write(allocation["key"], EMPTY))
        self.add_event("allocation", allocation, deleting_time=deleting_time)

    def put_object(self, client, key):
        """Returns the allocation of an acknowledged put."""
        put = client.write(key)
        allocation = self.make_allocation(client.volume, get_size(key), put.start, key=key)
        if put.outcome == OK:
            return {**allocation, "stored_time": put.end}
        if "QuotaExceeded" in put.detail:
            self.add_event("quota_refusal", allocation, end=put.end)
            self.workload.history.add_event(
                "refused_object", put.start, put.end, volume=client.volume, key=key,
                value=repeat_until_acknowledged(lambda: client.read(key)).value)
        else:
            self.delete_object(client, allocation)
        return None

    def run_puts(self, client):
        """Each key is used once. They are not in order, so that the bucket's ranges all grow."""
        generator = random.Random(f"{self.workload.seed}/{client.volume}")
        allocations = []
        for index in generator.sample(range(1, 4096), 4095):
            if self.workload.stop_requested.wait(generator.uniform(0, 0.3)):
                break
            if allocation := self.put_object(client, str(index)):
                allocations.append(allocation)
            else:
                for _ in range(min(len(allocations), generator.choice([0, 1, 8]))):
                    self.delete_object(client, allocations.pop(generator.randrange(len(allocations))))
        for allocation in allocations:
            self.delete_object(client, allocation)

    def delete_disk(self, allocation):
        def try_deletion():
            result = self.workload.cluster.run("volume", "delete", "--force", allocation["volume"], "--json",
                                               expected_status=None)
            return result.returncode == 0 or '"not_found"' in result.stdout

        deleting_time = time.monotonic()
        wait_until(try_deletion, f"the deletion of {allocation['volume']}", RECOVERY_TIMEOUT_SECONDS, 1)
        held_seconds = 0 if "stored_time" in allocation else FAILED_CREATION_SECONDS
        self.add_event("allocation", allocation, deleting_time=deleting_time, end=time.monotonic() + held_seconds)

    def run_creations(self):
        generator = random.Random(f"{self.workload.seed}/{self.name}/disks")
        allocations = []
        for index in itertools.count():
            if self.workload.stop_requested.wait(generator.uniform(0, 2)):
                break
            allocation = self.make_allocation(f"{self.name}-disk{index}", DISK_SIZE, time.monotonic())
            self.workload.transient_names.add(allocation["volume"])
            result = self.workload.cluster.run("volume", "create", allocation["volume"], "--kind", "block", "--size",
                                               DISK_SIZE, "--tenant", self.name, "--json", expected_status=None)
            if result.returncode == 0:
                allocations.append({**allocation, "stored_time": time.monotonic()})
            elif '"no_space"' in result.stdout and "quota" in result.stdout:
                self.add_event("quota_refusal", allocation, detail=result.stdout)
            else:
                self.delete_disk({**allocation, "detail": result.stdout})
            if len(allocations) > generator.randrange(MAX_DISK_COUNT + 1):
                self.delete_disk(allocations.pop(0))
        for allocation in allocations:
            self.delete_disk(allocation)

    def read_back(self):
        """No fault has leaked quota: a disk of exactly the remainder fits."""
        history = self.workload.history
        for client, allocation in zip(self.clients, self.permanent_allocations):
            history.operations += [operation for operation in client.history.operations if operation.outcome == FAILED]
            client.history = history
            repeat_until_acknowledged(lambda: client.read(PERMANENT_KEY, "read_final"))
            self.add_event("allocation", allocation, deleting_time=time.monotonic())
        free_bytes = TENANT_QUOTA - sum(allocation["size"] for allocation in self.permanent_allocations)
        repeat_until_success(self.workload.cluster, "volume", "create", f"{self.name}-rest", "--kind", "block",
                             "--size", str(free_bytes), "--tenant", self.name)
        return {}

    def start(self):
        for client in self.clients:
            self.workload.start_thread(self.run_puts, client)
        self.workload.start_thread(self.run_creations)
        self.workload.final_steps.append(self.read_back)
