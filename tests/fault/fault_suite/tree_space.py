"""Checks that the faults of a run have leaked no space in the data shards of a file tree."""

import os
import shutil

from fault_suite.workload import RECOVERY_TIMEOUT_SECONDS, log_progress, repeat_until_success
from harness import wait_until

MAX_RECORD_BYTES = 32 << 10  # Of one data shard: the stored results of the requests that it has received.


def has_only_referenced_bytes(workload, name):
    """The tree retains the unlinked files of a killed mount for an hour, and counts them as used."""
    root_bytes, *shard_bytes = [shard["allocated_bytes"] for shard in workload.scan_volumes()[name]["shards"]]
    usage = os.statvfs(workload.clients[name][-1].mount.path)
    referenced_bytes = max((usage.f_blocks - usage.f_bfree) * usage.f_frsize - root_bytes, 0)
    stored_bytes = sum(max(count - MAX_RECORD_BYTES, 0) for count in shard_bytes)
    log_progress(f"{name} refers to {referenced_bytes} bytes, and its data shards hold {shard_bytes}")
    return stored_bytes <= referenced_bytes


def check_tree_space(workload):
    """Deletes every snapshot and every file, whose bytes the data shards must then free."""
    names = [name for name, clients in workload.clients.items() if clients[-1].kind == "file"]
    for name in names:
        for snapshot in workload.cluster.run_json("snapshot", "list", name)["snapshots"]:
            repeat_until_success(workload.cluster, "snapshot", "delete", "--force", f"{name}@{snapshot['name']}")
        for path in list(workload.clients[name][-1].mount.path.iterdir()):
            shutil.rmtree(path) if path.is_dir() and not path.is_symlink() else path.unlink()
    for name in names:
        wait_until(lambda: has_only_referenced_bytes(workload, name), f"the data shards of {name} to be swept",
                   RECOVERY_TIMEOUT_SECONDS, 3)
    return {"tree_shards": sum(len(workload.volumes[name]["shards"]) for name in names)}
