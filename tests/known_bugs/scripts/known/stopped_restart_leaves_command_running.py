"""The command of a timed-out `fhv node restart` keeps running, and later stops its node beside another rack's.

Promise: RST-1, RST-2: one rack at a time, and no error for a retrying client. upgrade.md admits that the command is not
    killed, and says to run the restart again.
Trigger: the command for the first rack hangs, as an ssh can, beyond --timeout. The operator repeats the restart. The
    old command continues while the second rack is down. In the control, the first command fails instead of hanging.
Effect: two members of a volume are down, and its I/O stops until they have rebooted.
Cause: a timeout abandons the child process (src/cli/restart_command.cpp, src/orchestrator/rolling_restart.cpp).
"""

import subprocess
import time

from known_common import IS_CONTROL, connect_disk, run_script, start_cluster

REBOOT_SECONDS = 15


def check_promise():
    cluster = start_cluster(3)
    cluster.create_volume("disk", size="16M")
    disk = connect_disk(cluster.start_gateway("nbd", "--retry-timeout", "60s"), "disk")
    marker = cluster.root / "second-rack-is-down"
    stop, start = (f"{cluster.binary} cluster {verb} $FHV_NODES" for verb in ("stop", "start"))
    hanging_command = f"until [ -e {marker} ]; do sleep 0.1; done; {stop}; sleep {REBOOT_SECONDS}; {start}"
    first = cluster.spawn(
        "node",
        "restart",
        "--timeout",
        "5s",
        "--command",
        "false" if IS_CONTROL else hanging_command,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    assert first.wait(60) == 1
    command = f'{stop}; if [ "$FHV_RACK" = r1 ]; then touch {marker}; sleep {REBOOT_SECONDS}; fi; {start}'
    second = cluster.spawn(
        "node", "restart", "--command", command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    longest_wait = 0
    while second.poll() is None:
        start_time = time.monotonic()
        disk.pwrite(b"x" * 4096, 0)
        longest_wait = max(longest_wait, time.monotonic() - start_time)
        time.sleep(0.05)
    return (
        longest_wait < REBOOT_SECONDS / 2,
        (
            f"expected I/O to continue while one rack reboots for {REBOOT_SECONDS} s; "
            f"the longest write took {longest_wait:.1f} s"
        ),
    )


run_script(check_promise)
