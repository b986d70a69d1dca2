"""A resumed `fhv node restart --by-host` restarts all hosts that are in maintenance at once.

Promise: RST-1. `--by-host`: "Restart one host at a time". upgrade.md admits the exception.
Trigger: a rolling restart stops at its first rack because its command fails. The operator repeats it with `--by-host`.
    The control has no first attempt.
Effect: the commands of the rack's three hosts run concurrently.
Cause: `has_begun` disables the grouping by host (src/orchestrator/rolling_restart.cpp).
"""

from known_common import IS_CONTROL, describe_result, log_step, run_script, start_cluster


def check_promise():
    cluster = start_cluster(9, racks=3)
    for index in range(3):
        cluster.create_volume(f"disk{index}", size="16M")
    if not IS_CONTROL:
        log_step(
            describe_result(cluster.run("node", "restart", "--rack", "r0", "--command", "false", expected_status=1))
        )
    events = cluster.root / "events"
    command = (
        f'echo "1 $FHV_HOST" >>{events}; {cluster.binary} cluster stop $FHV_NODES; sleep 2; '
        f'{cluster.binary} cluster start $FHV_NODES; echo "-1 $FHV_HOST" >>{events}'
    )
    log_step(
        describe_result(
            cluster.run("node", "restart", "--rack", "r0", "--by-host", "--command", command, expected_status=None)
        )
    )
    lines = events.read_text().splitlines() if events.exists() else []
    count = peak_count = 0
    for line in lines:
        count += int(line.split()[0])
        peak_count = max(peak_count, count)
    return peak_count <= 1, f"expected at most 1 host to restart at a time with --by-host; saw {peak_count}: {lines}"


run_script(check_promise)
