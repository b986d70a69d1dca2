"""The load of `--standby`: passes of `fhv backup run` to a second cluster, whose nodes crash too.

After a successful pass, the standby's latest snapshot is checked like one that the pass has created at the source.
"""

import collections
import json
import random
import shutil
import time

from fault_suite.probed_commands import ProbedCommands
from fault_suite.snapshot_load import Snapshot
from fault_suite.workload import RECOVERY_TIMEOUT_SECONDS, Workload
from harness import Cluster, wait_until

NODE_COUNT = 4
KEPT_SNAPSHOT_COUNT = 2
CRASH_INTERVAL_SECONDS = 10


class Standby:
    def __init__(self, workload):
        self.workload = workload
        self.cluster = Cluster(binary=workload.cluster.binary)
        self.cluster.start_all(NODE_COUNT, orchestrator=True)
        self.site = Workload(self.cluster, [], history=workload.history)
        self.site.get_endpoint("block", self.site.retry_timeouts[-1])  # The threads must not race to start it.
        self.pass_counts = collections.Counter()

    def fetch_latest_path(self, name):
        def list_snapshots():
            result = self.cluster.run("snapshot", "list", name, "--json", expected_status=None)
            return result.returncode == 0 and json.loads(result.stdout)["snapshots"]

        snapshots = wait_until(list_snapshots, f"the standby's snapshots of {name}", RECOVERY_TIMEOUT_SECONDS, 0.2)
        return f"{name}@{max(snapshot['name'] for snapshot in snapshots)}"

    def run_pass(self, volume, commands):
        """`volume` is a VolumeSnapshots. Returns True if the pass has succeeded."""
        start = time.monotonic()
        arguments = ["backup", "run", volume.name, "--once", "--to-cluster", str(self.cluster.directory),
                     "--keep", KEPT_SNAPSHOT_COUNT]
        if not commands.run_command("backup", arguments, lambda: None):
            return False
        end = time.monotonic()
        volume.read_snapshot(Snapshot(self.fetch_latest_path(volume.name), start, end), self.site)
        self.pass_counts[volume.name] += 1
        return True

    def run_passes(self, volume):
        generator = random.Random(f"{self.workload.seed}/{volume.name}/backups")
        commands = ProbedCommands(self.workload, generator)
        while not self.workload.stop_requested.wait(generator.uniform(0, 2)):
            self.run_pass(volume, commands)

    def crash_nodes(self):
        generator = random.Random(f"{self.workload.seed}/standby")
        while not self.workload.stop_requested.wait(generator.uniform(0, CRASH_INTERVAL_SECONDS)):
            self.cluster.restart(f"n{generator.randrange(NODE_COUNT)}")

    def read_back(self, volumes):
        """No killed or failed pass may keep the later ones from succeeding."""
        commands = ProbedCommands(self.workload, random.Random(self.workload.seed))
        try:
            for volume in volumes:
                wait_until(lambda: self.run_pass(volume, commands), f"a backup of {volume.name}",
                           RECOVERY_TIMEOUT_SECONDS, 1)
        finally:
            shutil.copytree(self.cluster.log_directory, self.workload.cluster.log_directory / "standby")
            self.cluster.close()
        return {"backup_passes": self.pass_counts}


def start_standby_load(workload, volumes):
    """`volumes` are the VolumeSnapshots of start_snapshot_load."""
    standby = Standby(workload)
    for volume in volumes:
        workload.start_thread(standby.run_passes, volume)
    workload.start_thread(standby.crash_nodes)
    workload.final_steps.append(lambda: standby.read_back(volumes))
