"""The load of `--snapshots`: snapshots of the disks and file trees, and restores of further volumes.

Each key of a snapshot enters the history as a read that lasted as long as `fhv snapshot create`, whenever it is read.
"""

import collections
import contextlib
import dataclasses
import itertools
import random
import time

import nbd

from fault_suite.bucket_restores import BucketRestoreCycle
from fault_suite.clients import BlockClient, FileClient
from fault_suite.history import FAILED, LOG_KEY, OK, History, Operation
from fault_suite.probed_commands import ProbedCommands
from fault_suite.tree_restores import MOUNT_FAILURE_STATUSES, TreeRestoreCycle
from fault_suite.workload import (GATEWAY_ARGUMENTS, RECOVERY_TIMEOUT_SECONDS, RETRY_TIMEOUTS, create_volumes,
                                  repeat_until_acknowledged, repeat_until_success, restart_server, try_start)
from harness import wait_until
from harness.gateway import Mount

KEPT_SNAPSHOT_COUNT = 4
RESTORED_SHARD_SIZE = 1 << 20
RESTORED_SHARD_COUNT = 6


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
        self.keys = workload.keys + [LOG_KEY] * (self.kind == "file")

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
    def open_client(self, path, retries=True, site=None):
        """Yields a client of a snapshot or a clone of this volume. With retries=False, None if the mount fails.

        `site` is the Workload of the cluster that has `path`, if that is another one.
        """
        site = site or self.workload
        history, retry_timeout = History(), RETRY_TIMEOUTS[-1 if retries else 0]
        with contextlib.ExitStack() as stack:
            if self.kind == "block":
                client = BlockClient(history, path, path, site.get_endpoint("block", retry_timeout))
            else:
                mountpoint = site.cluster.root / f"mount-of-{path}"
                mountpoint.mkdir(exist_ok=True)
                mount = Mount(site.cluster, path, mountpoint, ["--retry-timeout", retry_timeout])
                if retries:
                    restart_server(mount, MOUNT_FAILURE_STATUSES)
                elif not try_start(mount, MOUNT_FAILURE_STATUSES):
                    yield None
                    return
                stack.callback(mount.stop)
                client = FileClient(history, path, path, mount)
            client.volume = self.name
            stack.callback(client.close)
            stack.callback(lambda: self.workload.history.operations.extend(
                operation for operation in history.operations if operation.outcome == FAILED))
            yield client

    def read_keys(self, path, site=None):
        with self.open_client(path, site=site) as client:
            return {key: repeat_until_acknowledged(lambda: client.read(key)).value for key in self.keys}

    def read_snapshot(self, snapshot, site=None):
        values = self.read_keys(snapshot.path, site)
        self.workload.history.operations.extend(
            [Operation(snapshot.path, self.kind, self.name, key, "read", value, snapshot.start, snapshot.end)
             for key, value in values.items()])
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
        self.values = [1, 0, 2, 3]  # Zeros deallocate, so one increment has only punches.
        for value in self.values:
            self.use_disk(lambda handle: handle.pwrite(bytes([value]) * self.size, 0), self.name,
                          workload.get_endpoint("block", RETRY_TIMEOUTS[-1]))
            repeat_until_success(workload.cluster, "snapshot", "create", f"{self.name}@{value}")
        repeat_until_success(workload.cluster, "attachment", "reset", self.name)
        # An interrupted client of a writable export would prevent every later restore, and a reset would fence the
        # connections that the restore itself must fence.
        self.read_gateways = [workload.cluster.start_gateway(*GATEWAY_ARGUMENTS["block"], "--read-only",
                                                             "--retry-timeout", timeout) for timeout in RETRY_TIMEOUTS]
        workload.servers += self.read_gateways

    def connect_disk(self, name, gateway):
        handle = nbd.NBD()
        handle.connect_uri(f"nbd://{gateway.address}/{name}")
        return handle

    def use_disk(self, function, name, gateway):
        def try_function():
            with contextlib.suppress(nbd.Error):
                return [function(self.connect_disk(name, gateway))]

        return wait_until(try_function, f"access to {name}", RECOVERY_TIMEOUT_SECONDS)[0]

    def read_disk(self, event_type, name, possible_values, retries):
        """Returns the set of byte values. It is empty if the disk was not served, which needs retries=False."""
        def read_values(handle):
            content = handle.pread(self.size, 0)
            return {content[0]} if content == content[:1] * self.size else set(content)

        start, values = time.monotonic(), set()
        with contextlib.suppress(nbd.Error):
            values = (self.use_disk(read_values, name, self.read_gateways[-1]) if retries
                      else read_values(self.connect_disk(name, self.read_gateways[0])))
        if values:
            self.workload.history.add_event(event_type, start, time.monotonic(), volume=name,
                                            possible_values=sorted(possible_values), values=sorted(values))
        return values

    def run_restores(self):
        """The restore of a killed command has not begun, or finishes by itself."""
        commands, possible_values = ProbedCommands(self.workload, self.generator), {self.values[-1]}
        while not self.workload.stop_requested.wait(self.generator.uniform(0, 0.5)):
            value = self.generator.choice(self.values)
            # The request of a killed command can still arrive, until a later restore has ended.
            possible_values.add(value)
            if commands.run_command("restore", ["snapshot", "restore", f"{self.name}@{value}"],
                                    lambda: self.read_disk("restore", self.name, possible_values, retries=False)):
                possible_values = {value}
            self.read_disk("restore", self.name, possible_values, retries=True)


def start_snapshot_load(workload):
    """Call it while no fault persists. Returns each VolumeSnapshots, and the RestoreCycle."""
    volumes = [VolumeSnapshots(workload, name) for name in workload.active_names
               if workload.clients[name][0].kind != "bucket"]
    restore_cycle = RestoreCycle(workload)
    workload.start_thread(restore_cycle.run_restores)
    workload.start_thread(TreeRestoreCycle(workload).run_restores)
    if workload.split_names:
        workload.start_thread(BucketRestoreCycle(workload).run_restores)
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
    return volumes, restore_cycle
