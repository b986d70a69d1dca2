"""Disks whose writers keep the nodes' links full."""

import os
import threading
import time

import nbd

from fault_suite.workload import create_volumes
from harness.block_writer import connect_nbd

WRITE_SIZE = 256 << 10
BLOCK_COUNT = 4


class BusyDisks:
    """Inside `with`, one disk per element of `owner_names` gets one write after another."""

    def __init__(self, cluster, gateway, owner_names, prefix):
        specs = [{"name": f"{prefix}-{index}", "kind": "block", "owner": owner_name}
                 for index, owner_name in enumerate(owner_names)]
        create_volumes(cluster, specs)
        self.handles = {spec["name"]: connect_nbd(gateway, spec["name"]) for spec in specs}
        self.acknowledged_blocks = {}  # By disk name and offset.
        self.latencies, self.errors = [], []
        self.stop_requested = threading.Event()
        self.threads = [threading.Thread(target=self.run_writes, args=(name,), daemon=True) for name in self.handles]

    def __enter__(self):
        for thread in self.threads:
            thread.start()
        return self

    def __exit__(self, *_):
        self.stop_requested.set()

    def run_writes(self, name):
        offset = 0
        while not self.stop_requested.is_set():
            data, start_time = os.urandom(WRITE_SIZE), time.monotonic()
            try:
                self.handles[name].pwrite(data, offset)
            except nbd.Error as error:
                self.errors.append(f"{name}: {error}")
                return
            self.latencies.append(time.monotonic() - start_time)
            self.acknowledged_blocks[name, offset] = data
            offset = (offset + WRITE_SIZE) % (BLOCK_COUNT * WRITE_SIZE)

    def check(self):
        """Fails after any error or lost write, and returns a part of the report."""
        for thread in self.threads:
            thread.join()
        assert not self.errors, self.errors
        for (name, offset), data in self.acknowledged_blocks.items():
            assert self.handles[name].pread(WRITE_SIZE, offset) == data, f"{name} has lost the write at offset {offset}"
        latencies = sorted(self.latencies)
        if not latencies:
            return {}
        return {"busy_written_bytes": len(latencies) * WRITE_SIZE,
                "busy_median_seconds": round(latencies[len(latencies) // 2], 2),
                "busy_max_seconds": round(latencies[-1], 2)}
