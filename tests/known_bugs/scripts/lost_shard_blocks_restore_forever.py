"""DSK-6, SHD-2, SNP-5: if a shard's copies die during a restore, the whole disk stays unreadable after accept-loss.

--control lets the restore finish before the same nodes die.
"""

import contextlib
import json
import time

import nbd
from store_harness import IS_CONTROL, MIB, Cluster, fill_disk, log_message, run_test, wait_until

SHARD_MIB = 512
READ_TIMEOUT = 20


def can_read_root(cluster):
    with contextlib.suppress(nbd.Error):
        return len(cluster.open_disk("disk").pread(512, 0)) == 512
    return False


def try_command(cluster, *arguments):
    result = cluster.run_command(*arguments, check=False, timeout=40)
    log_message(*arguments, "exited with", result.returncode, result.stdout, result.stderr)
    return result.returncode == 0


def check_accepted_loss(directory):
    cluster = Cluster(directory, 7, retry_timeout="3s").start_all()
    with open(f"{directory}/volume.json", "w") as file:
        json.dump({"name": "disk", "kind": "block", "size": 3 * SHARD_MIB * MIB, "shard_size": SHARD_MIB * MIB,
                   "shard_nodes": [{"owner": f"n{index}", "mirror": f"n{index + 1}"} for index in (0, 2, 4)]}, file)
    cluster.run_command("volume", "create", "--from", f"{directory}/volume.json")
    handle = cluster.open_disk("disk")
    fill_disk(handle, 0, 1)
    fill_disk(handle, SHARD_MIB, 2 * SHARD_MIB)
    cluster.run_command("snapshot", "create", "disk@first")
    handle.trim(SHARD_MIB * MIB, SHARD_MIB * MIB)
    handle.shutdown()
    cluster.run_command("snapshot", "create", "disk@second")
    cluster.start_process("restore", "snapshot", "restore", "disk@first")
    while cluster.processes["restore"].poll() is None:
        if not IS_CONTROL and cluster.list_nodes()["n2"]["allocated_bytes"] > (SHARD_MIB + 8) * MIB:
            break
        time.sleep(0.01)
    for name in ("n2", "n3"):
        cluster.stop_process(name)
    cluster.run_command("node", "retire", "n2", "n3", "--powered-off")
    wait_until(lambda: try_command(cluster, "volume", "accept-loss", "disk"), 60, "the acceptance of the loss")
    if wait_until(lambda: can_read_root(cluster), READ_TIMEOUT):
        return False
    for arguments in (("restore", "disk@first"), ("restore", "disk@second"), ("create", "disk@third"),
                      ("delete", "disk@first", "--force")):
        try_command(cluster, "snapshot", *arguments)
    try_command(cluster, "status")
    return not wait_until(lambda: can_read_root(cluster), 5)


run_test(check_accepted_loss)
