"""Creates and deletes volumes, and records them as the names of one listing, which is a scan that every node answers.

A name in the history is NAME/SIZE, where the size identifies the command that created the volume.
"""

import itertools
import random
import time

from fault_suite.checker import REFUSED_EXIT_STATUS
from fault_suite.history import FLEET, NAMES_KEY, OK, REFUSED, UNKNOWN, Operation
from fault_suite.workload import KINDS, RECOVERY_TIMEOUT_SECONDS, map_in_parallel
from harness import wait_until

CREATOR_COUNT = 2
KEPT_VOLUME_COUNT = 2


class VolumeLifecycle:
    def __init__(self, workload):
        self.workload = workload
        self.prefix = f"transient{workload.seed}-"
        self.generator = random.Random(f"{workload.seed}/lifecycle")

    def add_operation(self, action, value, start, outcome, expected=None, detail=""):
        self.workload.history.operations.append(Operation("operator", FLEET, FLEET, NAMES_KEY, action, value, start,
                                                          time.monotonic(), outcome, expected, detail))

    def record_change(self, old_name, new_name, *arguments):
        start = time.monotonic()
        result = self.workload.cluster.run("volume", *arguments, expected_status=None, timeout=900)
        outcome = {0: OK, REFUSED_EXIT_STATUS: REFUSED}.get(result.returncode, UNKNOWN)
        self.add_operation("write", new_name, start, outcome, old_name, result.stderr[-300:])

    def create_competing_volumes(self, name):
        kind = self.generator.choice(KINDS)
        shard_arguments = ["--shard-size", "256K"] if kind == "block" and self.workload.has_sharded_disks else []
        self.workload.transient_names.add(name)
        map_in_parallel(lambda size: self.record_change(None, f"{name}/{size}", "create", name, "--kind", kind,
                                                        "--size", size, *shard_arguments),
                        [(index + 1) << 20 for index in range(CREATOR_COUNT)])

    def list_volumes(self, action="read"):
        """Returns None if a node did not answer. Generation 0 is a claim of a name, and not yet a volume."""
        start = time.monotonic()
        scan = self.workload.cluster.scan()
        if scan["unreachable"]:
            return None
        names = [f"{volume['name']}/{volume['size']}" for volume in scan["volumes"]
                 if volume["name"].startswith(self.prefix) and volume["generation"] != 0]
        self.add_operation(action, names, start, OK)
        return names

    def run_commands(self):
        for index in itertools.count():
            if self.workload.stop_requested.wait(self.generator.uniform(0, 1)):
                return
            names = self.list_volumes() or []
            if len(names) > KEPT_VOLUME_COUNT:
                name = self.generator.choice(names)
                self.record_change(name, None, "delete", name.partition("/")[0])
            else:
                self.create_competing_volumes(f"{self.prefix}{index}")

    def read_back(self):
        wait_until(lambda: self.list_volumes("read_final") is not None, "a scan of all nodes", RECOVERY_TIMEOUT_SECONDS)
        return {}
