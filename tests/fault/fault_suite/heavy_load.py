"""Optional load for `campaign` and `record`: rack drains, large values, deep queues and fleet-wide commands."""

import errno
import itertools
import random
import time

import nbd

from fault_suite.abandoning_tenant import AbandoningBlockTenant
from fault_suite.audited_commands import AuditedCommands
from fault_suite.bucket_imports import BucketImportCycle
from fault_suite.bucket_snapshots import BucketSnapshotCycle
from fault_suite.bucket_space import check_bucket_space, check_split_bucket_space
from fault_suite.clients import BlockClient, FileClient, get_offset, get_size
from fault_suite.clone_load import start_clone_load
from fault_suite.csi_load import CsiLoad
from fault_suite.expiring_objects import DAY_MILLISECONDS, ExpiringObjects
from fault_suite.extended_load import ExtendedLoad
from fault_suite.history import FAILED, OK, REFUSED, UNKNOWN, Operation
from fault_suite.limited_tenants import LimitedTenants
from fault_suite.mapped_tenant import start_mapped_tenants
from fault_suite.metered_tenant import MeteredTenant
from fault_suite.operator_load import start_operators
from fault_suite.policy_load import start_policy_loads
from fault_suite.quota_tenant import QuotaTenant
from fault_suite.sharded_disks import list_sharded_specs
from fault_suite.snapshot_load import start_snapshot_load
from fault_suite.standby_load import start_standby_load
from fault_suite.tree_space import check_tree_space
from fault_suite.version_load import start_locked_version_loads
from fault_suite.vhost_tenant import start_vhost_tenants
from fault_suite.workload import RETRY_TIMEOUTS, Workload, list_volume_specs, log_progress, repeat_until_success

LARGE_KEY_COUNT = 16
NBD_QUEUE_DEPTH = 24
MOUNT_THREAD_COUNT = 3


def add_load_options(parser):
    parser.add_argument("--drain-rack", action="append", default=[], help="drain and uncordon these racks in turn")
    parser.add_argument("--drain-rate-limit", default="0", help="stretches each drain")
    parser.add_argument("--idle-volumes", type=int, default=0,
                        help="add disks that are written at the start, and not used until they are read at the end")
    parser.add_argument("--heavy", action="store_true",
                        help="add values of up to 3 MB, concurrent requests on one connection or mount, resizes, "
                        "offline moves, changes of limits, and `rebalance` after each drain")
    parser.add_argument("--abandoned-writes", action="store_true",
                        help="add NBD clients that close their connection with a write in progress, and then overwrite "
                        "its range through another gateway")
    parser.add_argument("--snapshots", action="store_true",
                        help="create, read and delete snapshots of disks and file trees, and restore a sharded disk")
    parser.add_argument("--clones", action="store_true",
                        help="implies --snapshots, and adds clones of those snapshots and imports of backup streams")
    parser.add_argument("--standby", action="store_true",
                        help="implies --snapshots, and adds passes of `fhv backup run` to a second local cluster")
    parser.add_argument("--bucket-snapshots", action="store_true", help="snapshot and restore a bucket that splits")
    parser.add_argument("--vhost", action="store_true", help="add a vhost-user-blk client of each disk")
    parser.add_argument("--tenant", action="store_true", help="add a tenant that is billed, suspended and resumed")
    parser.add_argument("--object-lock", action="store_true", help="add locked versions to the --versioned-buckets")
    parser.add_argument("--bucket-imports", action="store_true", help="import full and incremental streams of a bucket")
    parser.add_argument("--policies", action="store_true", help="replace each bucket's policy, and probe its grants")
    parser.add_argument("--lifecycle", action="store_true", help="overwrite objects while lifecycle rules expire them")
    parser.add_argument("--quotas", action="store_true", help="add a tenant that keeps its total quota full")
    parser.add_argument("--rate-limits", action="store_true", help="add volumes whose clients exceed their IOPS limit")
    parser.add_argument("--audit-log", action="store_true", help="compare the audit log with the commands that ran")
    parser.add_argument("--map", action="store_true", help="add a client of each disk through `fhv map` in a guest")
    parser.add_argument("--csi", action="store_true", help="create, mount, clone and delete trees with the CSI driver")
    parser.add_argument("--bucket-shard-size", help="give the buckets shards of this size, such as 2M, and values of "
                        "up to 3 MB; at the end, wait until the shards hold no more than the objects")
    parser.add_argument("--tree-shard-size", help="give the file trees shards of this size, such as 256K; at the end, "
                        "delete their files and snapshots, and wait until the data shards have freed them")
    parser.add_argument("--offline-probability", type=float, default=0.1,
                        help="with --heavy: the probability that an operator's move is offline")
    parser.add_argument("--all-operations", action="store_true",
                        help="add listings, renames, links, locks, memory mappings, multipart uploads, copies, "
                        "takeovers of a disk, creations and deletions of volumes, key revocations, rotations of "
                        "cluster.secret, and faults of mounts")
    parser.add_argument("--linux-nfs", action="store_true",
                        help="implies --all-operations, and adds Linux's NFS client in a QEMU guest")


class PipelinedBlockClient:
    """Sends batches of requests on one NBD connection. Each index of a batch is a client of its own in the history."""

    def __init__(self, workload, volume):
        self.workload = workload
        gateway = workload.get_endpoint("block", RETRY_TIMEOUTS[-1])
        self.clients = [BlockClient(workload.history, f"queue{index}", volume, gateway)
                        for index in range(NBD_QUEUE_DEPTH)]
        self.connection = self.clients[0]
        self.batch = []
        self.generator = random.Random(f"{workload.seed}/{volume}/queue")

    def submit_request(self, client):
        """Adds an Operation to the batch and to the history. Its outcome is unknown until its reply."""
        key = self.workload.choose_key(self.generator)
        is_read = self.generator.random() < 0.7
        operation = Operation(client.name, client.kind, client.volume, key, "read" if is_read else "write",
                              None if is_read else client.create_value(), outcome=UNKNOWN)
        data = bytearray(get_size(key)) if is_read else bytearray(client.encode(key, operation.value))

        def record_reply(error):
            operation.end = time.monotonic()
            operation.outcome, operation.detail = (FAILED, str(error.value)) if error.value else (OK, "")
            return 1

        operation.start = time.monotonic()
        self.workload.history.operations.append(operation)
        submit = self.connection.handle.aio_pread if is_read else self.connection.handle.aio_pwrite
        self.batch.append((operation, data))
        submit(data, get_offset(key), record_reply)

    def execute_batch(self):
        self.batch = []
        try:
            self.connection.connect()
            for client in self.clients:
                self.submit_request(client)
            while self.connection.handle.aio_in_flight():
                self.connection.handle.poll(-1)
            is_connected = self.connection.handle.aio_is_ready()
        except nbd.Error:
            is_connected = False
        if not is_connected:
            self.connection.close()
        for operation, data in self.batch:
            operation.end = operation.end or time.monotonic()
            if operation.outcome == OK and operation.is_read():
                operation.value = self.connection.decode(operation.key, BlockClient.drop_zeros(data))
            elif operation.outcome == FAILED and operation.detail == str(errno.ENOSPC):
                operation.outcome = REFUSED
            elif operation.outcome == FAILED and not is_connected:
                operation.outcome = UNKNOWN

    def run_batches(self):
        while not self.workload.stop_requested.wait(self.generator.uniform(0, 8 * self.workload.interval)):
            self.execute_batch()
        self.connection.close()


def run_mount_thread(workload, client):
    workload.run_tenant(client)
    client.close()


def start_concurrent_tenants(workload):
    for name in workload.active_names:
        clients = workload.clients[name]
        if clients[-1].kind == "block":
            workload.start_thread(PipelinedBlockClient(workload, name).run_batches)
        elif clients[-1].kind == "file":
            for index in range(MOUNT_THREAD_COUNT):
                client = FileClient(workload.history, f"thread{index}", name, clients[-1].mount)
                workload.start_thread(run_mount_thread, workload, client)


def drain_racks(workload, options, erase_nodes):
    cluster = workload.cluster
    nodes = cluster.run_json("node", "list")["nodes"]
    for rack in itertools.cycle(options.drain_rack):
        if workload.stop_requested.is_set():
            return
        start = time.monotonic()
        repeat_until_success(cluster, "drain", "--rack", rack, "--allow-shared-rack",
                             "--rate-limit", options.drain_rate_limit)
        workload.history.add_event("drain", start, time.monotonic(), rack=rack)
        log_progress(f"drained {rack} in {time.monotonic() - start:.1f} s")
        names = [node["name"] for node in nodes if node["rack"] == rack]
        if erase_nodes:
            erase_nodes(names)
        for name in names:
            repeat_until_success(cluster, "node", "uncordon", name)
        if options.heavy:
            workload.record_command("rebalance", "rebalance")


def create_workload(cluster, specs, options, history, key_count, interval):
    if options.lifecycle:
        cluster.environment["FHV_TEST_LIFECYCLE_DAY_MS"] = str(DAY_MILLISECONDS)
    idle_specs = list_volume_specs(options.idle_volumes, ["block"], f"idle{options.seed}")
    bucket_specs = [spec for spec in specs if spec["kind"] == "bucket" and options.bucket_shard_size]
    for spec in bucket_specs:
        spec["shard_size"] = options.bucket_shard_size
    for spec in specs:
        if spec["kind"] == "file" and options.tree_shard_size:
            spec["shard_size"] = options.tree_shard_size
    large_key_count = LARGE_KEY_COUNT if options.heavy or bucket_specs else 0
    specs = specs + list_sharded_specs(options, key_count, large_key_count)
    return Workload(cluster, specs + idle_specs, options.seed, key_count, interval, history=history,
                    tenant_count=len(specs), large_key_count=large_key_count)


def start_snapshots(workload, options):
    if not (options.snapshots or options.clones or options.standby):
        return
    volumes, restore_cycle = start_snapshot_load(workload)
    if options.clones:
        start_clone_load(workload, volumes, restore_cycle)
    if options.standby:
        start_standby_load(workload, volumes)


def start_load(workload, options, operator_count, defers_snapshots=False, erase_nodes=None):
    """`erase_nodes` gets the names of each rack's nodes as soon as its drain has succeeded."""
    if options.tenant:
        MeteredTenant(workload).start()
    if options.bucket_snapshots:
        BucketSnapshotCycle(workload).start()
    if options.object_lock:
        start_locked_version_loads(workload)
    if options.vhost:
        start_vhost_tenants(workload)
    if options.map:
        start_mapped_tenants(workload)
    if options.csi:
        workload.start_thread(CsiLoad(workload).run_cycles)
    if options.bucket_imports:
        workload.start_thread(BucketImportCycle(workload).run_imports)
    if options.policies:
        start_policy_loads(workload)
    if options.lifecycle:
        ExpiringObjects(workload).start()
    if options.quotas:
        QuotaTenant(workload).start()
    if options.rate_limits:
        LimitedTenants(workload).start()
    if options.audit_log:
        workload.start_thread(AuditedCommands(workload).run_commands)
    if options.all_operations or options.linux_nfs:
        ExtendedLoad(workload, options.linux_nfs).start()
    if not defers_snapshots:
        start_snapshots(workload, options)
    start_operators(workload, operator_count, options.heavy, options.offline_probability)
    if options.drain_rack:
        workload.start_thread(drain_racks, workload, options, erase_nodes)
    if options.heavy:
        start_concurrent_tenants(workload)
    if options.abandoned_writes:
        for name in workload.active_names:
            if workload.clients[name][-1].kind == "block":
                workload.start_thread(AbandoningBlockTenant(workload, name).run_writes)
    if options.bucket_shard_size:  # It deletes objects, so it follows the other tenants' final reads.
        workload.final_steps.append(lambda: check_bucket_space(workload))
    if workload.split_names and not options.snapshots:
        workload.final_steps.append(lambda: check_split_bucket_space(workload))
    if options.tree_shard_size:
        workload.final_steps.append(lambda: check_tree_space(workload))
