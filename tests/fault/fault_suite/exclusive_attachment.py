"""Two hypervisors keep writing one disk while `fhv attachment take` makes each its holder in turn."""

import itertools
import random
import time

from fault_suite.clients import BlockClient
from fault_suite.history import REFUSED
from fault_suite.sharded_disks import SMALL_SHARD_SIZE
from fault_suite.workload import (GATEWAY_ARGUMENTS, RETRY_TIMEOUTS, create_volumes, repeat_until_acknowledged,
                                  repeat_until_success)

HOLDER_NAMES = ("host0", "host1")
KEYS = tuple(map(str, range(8)))
SHARDED_KEYS = tuple(map(str, range(0, 40, 5)))
SHARDED_FIELDS = {"size": 5 * SMALL_SHARD_SIZE, "shard_size": SMALL_SHARD_SIZE}
MEAN_TENURE_SECONDS = 2


class HolderClient(BlockClient):
    def classify_error(self, error, is_sent):
        return REFUSED if error.errno == "EPERM" else super().classify_error(error, is_sent)


class ExclusiveAttachment:
    def __init__(self, workload):
        self.workload = workload
        self.volume = f"exclusive{workload.seed}"
        self.keys, fields = (SHARDED_KEYS, SHARDED_FIELDS) if workload.has_sharded_disks else (KEYS, {})
        create_volumes(workload.cluster, [{"name": self.volume, "kind": "block", **fields}])
        workload.transient_names.add(self.volume)
        self.clients = []
        for holder in HOLDER_NAMES:
            workload.servers.append(workload.cluster.start_gateway(
                *GATEWAY_ARGUMENTS["block"], "--retry-timeout", RETRY_TIMEOUTS[-1], "--exclusive", holder))
            self.clients.append(HolderClient(workload.history, holder, self.volume, workload.servers[-1]))
        for key in self.keys:
            repeat_until_acknowledged(lambda: self.clients[0].write(key))

    def run_writer(self, client):
        generator = random.Random(f"{self.workload.seed}/{client.name}")
        while not self.workload.stop_requested.wait(generator.uniform(0, 4 * self.workload.interval)):
            generator.choice([client.read, client.write])(generator.choice(self.keys))

    def run_takeovers(self):
        """An event spans from the end of one takeover to the start of the next."""
        generator = random.Random(f"{self.workload.seed}/takeovers")
        for holder in itertools.cycle(reversed(HOLDER_NAMES)):
            repeat_until_success(self.workload.cluster, "attachment", "take", self.volume, "--holder", holder)
            start = time.monotonic()
            is_stopped = self.workload.stop_requested.wait(generator.uniform(0, 2 * MEAN_TENURE_SECONDS))
            self.workload.history.add_event("attachment", start, time.monotonic(), volume=self.volume, holder=holder)
            if is_stopped:
                return

    def start(self):
        self.workload.start_thread(self.run_takeovers)
        for client in self.clients:
            self.workload.start_thread(self.run_writer, client)
        self.workload.final_steps.append(self.read_back)

    def read_back(self):
        for key in self.keys:
            repeat_until_acknowledged(lambda: self.clients[0].read(key, "read_final"))
        return {}
