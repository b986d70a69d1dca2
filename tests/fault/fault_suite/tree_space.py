"""Checks that the faults of a run have leaked no space in the data shards of a file tree."""

import os
import shutil
import time

from fault_suite.workload import RECOVERY_TIMEOUT_SECONDS, log_progress, repeat_until_success
from harness import wait_until

MAX_RECORD_BYTES = 32 << 10  # Of one data shard: the stored results of the requests that it has received.
RETENTION_SECONDS = 20  # Far longer than a running mount holds an unlinked file.


def count_unreferenced_bytes(workload, name, referenced_bytes=0):
    shard_bytes = [shard["allocated_bytes"] for shard in workload.scan_volumes()[name]["shards"][1:]]
    log_progress(f"{name} refers to {referenced_bytes} bytes, and its data shards hold {shard_bytes}")
    return max(sum(max(count - MAX_RECORD_BYTES, 0) for count in shard_bytes) - referenced_bytes, 0)


def count_referenced_bytes(workload, name):
    """The used bytes of the tree that are not in its root."""
    usage = os.statvfs(workload.clients[name][-1].mount.path)
    root_bytes = workload.scan_volumes()[name]["shards"][0]["allocated_bytes"]
    return max((usage.f_blocks - usage.f_bfree) * usage.f_frsize - root_bytes, 0)


def wait_for_sweep(workload, name):
    """Returns once the data shards are empty, or hold only what the tree has counted for RETENTION_SECONDS."""
    first_times = {}

    def is_swept():
        referenced_bytes = count_referenced_bytes(workload, name)
        is_retained = time.monotonic() > first_times.setdefault(referenced_bytes, time.monotonic()) + RETENTION_SECONDS
        return count_unreferenced_bytes(workload, name, referenced_bytes if is_retained else 0) == 0

    wait_until(is_swept, f"the data shards of {name} to be swept", RECOVERY_TIMEOUT_SECONDS, 3)


def release_retained_files(workload, name):
    """A tree retains the unlinked files of a killed mount for an hour. A restore ends that, and the next renewal of a
    mount's session frees them."""
    mounts = [mount for mount in workload.cluster.mounts if mount.volume_name == name and mount.is_ready()]
    for mount in mounts:
        mount.stop()
    repeat_until_success(workload.cluster, "export", "set", name, "--none")
    for action in ("create", "restore", "delete"):
        repeat_until_success(workload.cluster, "snapshot", action, f"{name}@empty")
    for mount in mounts:
        mount.start()


def check_tree_space(workload):
    """Deletes every snapshot and every file. The data shards must free those bytes by themselves, and must be empty
    once the tree retains no unlinked file."""
    names = [name for name, clients in workload.clients.items() if clients[-1].kind == "file"]
    for name in names:
        for snapshot in workload.cluster.run_json("snapshot", "list", name)["snapshots"]:
            repeat_until_success(workload.cluster, "snapshot", "delete", "--force", f"{name}@{snapshot['name']}")
        for path in list(workload.clients[name][-1].mount.path.iterdir()):
            shutil.rmtree(path) if path.is_dir() and not path.is_symlink() else path.unlink()
    for name in names:
        wait_for_sweep(workload, name)
        if count_unreferenced_bytes(workload, name) > 0:
            release_retained_files(workload, name)
        wait_until(lambda: count_unreferenced_bytes(workload, name) == 0, f"the data shards of {name} to be empty",
                   RECOVERY_TIMEOUT_SECONDS, 3)
    return {"tree_shards": sum(len(workload.volumes[name]["shards"]) for name in names)}
