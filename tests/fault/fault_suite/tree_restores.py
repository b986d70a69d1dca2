"""Restores a file tree to one of three snapshots, and compares all its files after each command."""

import contextlib
import random
import shutil
import time

from fault_suite.probed_commands import ProbedCommands
from fault_suite.workload import (RECOVERY_TIMEOUT_SECONDS, RETRY_TIMEOUTS, create_volumes, repeat_until_success,
                                  try_start)
from harness import wait_until
from harness.gateway import Mount

MOUNT_FAILURE_STATUSES = (1, 3)
FILE_SIZES = (100, 5000, 200_000)
SHARD_SIZE = "768K"  # A quarter of the three snapshots.


def make_files(value):
    """Maps paths to contents. Some paths are in every snapshot, and the others in one."""
    return {f"{directory}/{index}": bytes([value]) * FILE_SIZES[(index + value) % len(FILE_SIZES)]
            for directory in ("shared", f"own{value}") for index in range(8)}


def write_files(root, files):
    for directory in root.glob("own*"):
        shutil.rmtree(directory)
    for path, data in files.items():
        (root / path).parent.mkdir(exist_ok=True)
        (root / path).write_bytes(data)


def read_files(root):
    return {f"{directory.name}/{path.name}": path.read_bytes()
            for directory in root.iterdir() for path in directory.iterdir()}


class TreeRestoreCycle:
    def __init__(self, workload):
        self.workload, self.name = workload, f"restored-tree{workload.seed}"
        self.generator = random.Random(f"{workload.seed}/tree_restores")
        sharding = {"shard_size": SHARD_SIZE} if workload.has_sharded_trees else {}
        create_volumes(workload.cluster, [{"name": self.name, "kind": "file", **sharding}])
        workload.transient_names.add(self.name)
        self.mount = Mount(workload.cluster, self.name, workload.cluster.root / self.name,
                           ["--retry-timeout", RETRY_TIMEOUTS[-1]])
        self.mount.path.mkdir()
        self.snapshots = {value: make_files(value) for value in (1, 2, 3)}
        for value, files in self.snapshots.items():
            self.use_tree(lambda root: write_files(root, files))
            repeat_until_success(workload.cluster, "snapshot", "create", f"{self.name}@{value}")

    def use_tree(self, function):
        def try_function():
            if try_start(self.mount, MOUNT_FAILURE_STATUSES):
                with contextlib.ExitStack() as stack, contextlib.suppress(OSError):
                    stack.callback(self.mount.stop)
                    return [function(self.mount.path)]
            return None

        return wait_until(try_function, f"access to {self.name}", RECOVERY_TIMEOUT_SECONDS)[0]

    def run_restores(self):
        """No client probes meanwhile, since a restore waits for a mount's lease."""
        commands, possible_values = ProbedCommands(self.workload, self.generator), {max(self.snapshots)}
        while not self.workload.stop_requested.wait(self.generator.uniform(0, 0.5)):
            value, start = self.generator.choice(list(self.snapshots)), time.monotonic()
            arguments = ["snapshot", "restore", f"{self.name}@{value}"]
            is_done = commands.run_command("tree_restore", arguments, probe=lambda: None)
            possible_values = {value} if is_done else possible_values | {value}
            files = self.use_tree(read_files)
            self.workload.history.add_event(
                "restore", start, time.monotonic(), volume=self.name, possible_values=sorted(possible_values),
                values=[value for value, expected in self.snapshots.items() if files == expected])
