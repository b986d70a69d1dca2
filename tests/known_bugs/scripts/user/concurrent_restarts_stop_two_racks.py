"""A second `node restart` takes over the first one's maintenance, and the two then stop two racks at once.

Promise: RST-1, OPS-11; upgrade.md: "for one rack after the other"; "A node can restart without an error for any
    retrying client".
Trigger: one operator reboots the fleet (2 s of shutdown, 10 s down). One second later another starts an upgrade, whose
    --command installs a package for 16 s and then restarts the nodes, which takes 8 s.
Effect: the second command takes the rack in maintenance for an interrupted run. The first ends that maintenance and
    stops the next rack, and the second then stops the first rack with its roles. Every volume lacks two members, and
    its I/O fails once the gateway's --retry-timeout of 4 s has passed. It lasts until one rack returns. Neither command
    notices.
Cause: src/orchestrator/rolling_restart.cpp joins any maintenance, which has no holder, and line 144 ends it for
    both.
Control: only the first command.
"""

import subprocess
import threading
import time

import nbd

from operator_common import BINARY, IS_CONTROL, run_find, start_local_cluster


def make_command(preparation_seconds, downtime_seconds):
    return (
        f'sleep {preparation_seconds}; echo "stopping $FHV_NODES at $(date +%T)"; {BINARY} cluster stop $FHV_NODES'
        f" >/dev/null; sleep {downtime_seconds}; {BINARY} cluster start $FHV_NODES >/dev/null"
    )


def check_restarts():
    cluster = start_local_cluster(node_count=3, racks=3)
    names = [f"vm{index}" for index in range(6)]
    cluster.run("volume", "create", *names, "--kind", "block", "--size", "8M")
    gateway = cluster.start_gateway("nbd", "--retry-timeout", "4s")
    errors = []

    def write_disk(name):
        handle = nbd.NBD()
        handle.connect_uri(f"nbd://{gateway.address}/{name}")
        handle.pwrite(b"x" * (4 << 20), 0)
        while True:
            try:
                handle.pwrite(b"y" * 4096, 0)
                handle.pread(4096, 1 << 20)
            except nbd.Error as error:
                errors.append((name, error.string))
                if handle.aio_is_dead() or handle.aio_is_closed():
                    return
            time.sleep(0.05)

    for name in names:
        threading.Thread(target=write_disk, args=(name,), daemon=True).start()
    time.sleep(1)
    commands = [cluster.spawn("node", "restart", "--command", make_command(2, 10), stderr=subprocess.STDOUT)]
    if not IS_CONTROL:
        time.sleep(1)
        commands.append(cluster.spawn("node", "restart", "--command", make_command(16, 8), stderr=subprocess.STDOUT))
    for command in commands:
        print(command.communicate(timeout=150)[0])
    return (
        bool(errors),
        (
            f"expected no I/O error; saw errors on {len({name for name, _ in errors})} of 6 disks, and the exit "
            f"statuses {[command.returncode for command in commands]}"
        ),
    )


run_find(check_restarts)
