"""The load of `--snapshots`: snapshots of the disks and file trees, and restores of a disk of its own.

Each key of a snapshot enters the history as a read that lasted as long as `fhv snapshot create`, whenever it is read.
"""

import collections
import contextlib
import dataclasses
import itertools
import random
import time

import nbd

from fault_suite.clients import BlockClient, FileClient
from fault_suite.history import FAILED, LOG_KEY, OK, History
from fault_suite.workload import (COMMAND_TIMEOUT_SECONDS, RECOVERY_TIMEOUT_SECONDS, RETRY_TIMEOUTS, create_volumes,
                                  repeat_until_acknowledged, repeat_until_success, restart_server)
from harness import wait_until
from harness.gateway import Mount

KEPT_SNAPSHOT_COUNT = 4
RESTORED_SHARD_SIZE = 256 << 10
RESTORED_SHARD_COUNT = 4


@dataclasses.dataclass
class Snapshot:
    path: str
    start: float
    end: float


class VolumeSnapshots:
    def __init__(self, workload, name):
        self.workload, self.name = workload, name
        self.kind = workload.clients[name][0].kind
        self.generator = random.Random(f"{workload.seed}/{name}/snapshots")
        self.snapshots = []
        self.is_creating = False
        self.mountpoint = workload.cluster.root / f"snapshot-of-{name}"
        self.mountpoint.mkdir()

    def run_dependent_writes(self):
        """Writes without a pause during each creation, so that a cut which is not atomic shows."""
        tenant = self.workload.clients[self.name][-1]
        identity = (self.workload.history, "dependent", self.name)
        client = (BlockClient(*identity, self.workload.get_endpoint("block", RETRY_TIMEOUTS[-1]))
                  if self.kind == "block" else FileClient(*identity, tenant.mount))
        keys = itertools.cycle(self.workload.keys[len(self.workload.keys) // 2::3])
        while not self.workload.stop_requested.wait(0.005):
            deadline = time.monotonic() + 0.5  # Bounds the history while a fault delays the creation.
            while self.is_creating and time.monotonic() < deadline and client.write(next(keys)).outcome == OK:
                pass
            while self.is_creating and time.monotonic() >= deadline:
                time.sleep(0.005)
        client.close()

    @contextlib.contextmanager
    def open_reader(self, snapshot):
        history = History()
        with contextlib.ExitStack() as stack:
            if self.kind == "block":
                gateway = self.workload.get_endpoint("block", RETRY_TIMEOUTS[-1])
                client = BlockClient(history, snapshot.path, snapshot.path, gateway)
            else:
                mount = Mount(self.workload.cluster, snapshot.path, self.mountpoint,
                              ["--retry-timeout", RETRY_TIMEOUTS[-1]])
                restart_server(mount, exit_statuses=(1, 3))
                stack.callback(mount.stop)
                client = FileClient(history, snapshot.path, snapshot.path, mount)
            client.volume = self.name
            stack.callback(client.close)
            stack.callback(lambda: self.workload.history.operations.extend(
                operation for operation in history.operations if operation.outcome == FAILED))
            yield client

    def read_snapshot(self, snapshot):
        values = {}
        with self.open_reader(snapshot) as client:
            for key in self.workload.keys + [LOG_KEY] * (self.kind == "file"):
                read = repeat_until_acknowledged(lambda: client.read(key))
                self.workload.history.operations.append(
                    dataclasses.replace(read, start=snapshot.start, end=snapshot.end))
                values[key] = read.value
        self.workload.history.add_event("snapshot", snapshot.start, snapshot.end, volume=self.name, path=snapshot.path,
                                        values=values)

    def create_snapshot(self, path):
        start, self.is_creating = time.monotonic(), True
        try:
            is_created = self.workload.record_command("snapshot_create", "snapshot", "create", path)
        finally:
            self.is_creating = False
        if is_created:
            self.snapshots.append(Snapshot(path, start, time.monotonic()))
        return is_created

    def run_commands(self):
        """Each snapshot is read when it is new, and again when it is deleted or the run has ended."""
        for index in itertools.count():
            if self.workload.stop_requested.wait(self.generator.uniform(0, 1)):
                return
            if self.create_snapshot(f"{self.name}@s{index}"):
                self.read_snapshot(self.snapshots[-1])
            if len(self.snapshots) > KEPT_SNAPSHOT_COUNT:
                snapshot = self.snapshots.pop(self.generator.randrange(1, len(self.snapshots)))
                self.read_snapshot(snapshot)
                self.workload.record_command("snapshot_delete", "snapshot", "delete", "--force", snapshot.path)


class RestoreCycle:
    """Fills a sharded disk with one byte value per snapshot. After a restore, each read must return one of them."""

    def __init__(self, workload):
        self.workload, self.name = workload, f"restored{workload.seed}"
        self.generator = random.Random(f"{workload.seed}/restores")
        self.size = RESTORED_SHARD_COUNT * RESTORED_SHARD_SIZE
        create_volumes(workload.cluster, [{"name": self.name, "kind": "block", "size": self.size,
                                           "shard_size": RESTORED_SHARD_SIZE}])
        workload.transient_names.add(self.name)
        self.values = [1, 2, 3]
        for value in self.values:
            self.use_disk(lambda handle: handle.pwrite(bytes([value]) * self.size, 0))
            repeat_until_success(workload.cluster, "snapshot", "create", f"{self.name}@{value}")

    def use_disk(self, function):
        def try_function():
            with contextlib.suppress(nbd.Error):
                handle = nbd.NBD()
                handle.connect_uri(f"nbd://{gateway.address}/{self.name}")
                return [function(handle)]

        gateway = self.workload.get_endpoint("block", RETRY_TIMEOUTS[-1])
        return wait_until(try_function, f"access to {self.name}", RECOVERY_TIMEOUT_SECONDS)[0]

    def run_restores(self):
        """A third of the commands are killed. Their restore has then not begun, or finishes by itself."""
        possible_values = {self.values[-1]}
        while not self.workload.stop_requested.wait(self.generator.uniform(0, 0.5)):
            value, start = self.generator.choice(self.values), time.monotonic()
            command = self.workload.cluster.spawn("snapshot", "restore", f"{self.name}@{value}")
            if self.generator.random() < 1 / 3:
                time.sleep(self.generator.uniform(0, 0.1))
                command.kill()
            command.communicate(timeout=COMMAND_TIMEOUT_SECONDS)
            is_done = command.returncode == 0
            # The request of a killed command can still arrive, until a later restore has ended.
            possible_values = {value} if is_done else possible_values | {value}
            content = self.use_disk(lambda handle: handle.pread(self.size, 0))
            self.workload.history.add_event("restore", start, time.monotonic(), is_done=is_done,
                                            possible_values=sorted(possible_values), values=sorted(set(content)))


def start_snapshot_load(workload):
    """Call it before any fault."""
    volumes = [VolumeSnapshots(workload, name) for name in workload.active_names
               if workload.clients[name][0].kind != "bucket"]
    workload.start_thread(RestoreCycle(workload).run_restores)
    for volume in volumes:
        workload.start_thread(volume.run_commands)
        workload.start_thread(volume.run_dependent_writes)

    def read_back():
        for volume in volumes:
            for snapshot in volume.snapshots:
                volume.read_snapshot(snapshot)
        return {"snapshot_reads": collections.Counter(
            event["volume"] for event in workload.history.list_events("snapshot"))}

    workload.final_steps.append(read_back)
