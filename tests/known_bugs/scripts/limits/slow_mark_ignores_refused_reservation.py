"""The failover of a slow mark makes a witness the mirror although that witness has just refused the copy's
reservation.

Trigger: nodes of 400 MiB. The witness of a disk of 220 MiB holds 220 MiB of another disk, two nodes are empty, and the
    link of the disk's mirror falls to 20 Mbit/s. --control leaves the witness empty.
Cause: run_failover (src/node/handlers/verb_handlers.cpp) proceeds because has_spare is true, but
    Proposer::choose_successor (src/node/generations/proposer_ballots.cpp) seeks a spare only if !can_host_copy.
"""

import time

from limits_common import IS_CONTROL, MIB, DiskWriter, create_disks, fill_disk, log_step, run_script, stop_writers


def check_promise(cluster):
    from fault_suite.machines import Machines, start_orchestrator

    machines = Machines(cluster, 6, arguments=("--capacity", "400M"))
    gateway = cluster.start_gateway("nbd", "--retry-timeout", "60s", "--threads", "1")
    create_disks(cluster, ["disk"], "256M", "n1", "n0")
    witness = cluster.get_volume("disk")["witness"]
    other_node = min({"n2", "n3", "n4", "n5"} - {witness})
    create_disks(cluster, ["other"], "256M", witness, other_node)
    fill_disk(gateway, "disk", 220 * MIB)
    fill_disk(gateway, "other", (1 if IS_CONTROL else 220) * MIB)
    start_orchestrator(cluster)
    writers = [DiskWriter(gateway, "disk", MIB, 220, pause_seconds=0.01), DiskWriter(gateway, "other", MIB, 220, 0.2)]
    time.sleep(3)
    machines.throttle(["n0"], "20mbit")
    for writer in writers:
        writer.start()
    deadline, previous_state, mirrors = time.monotonic() + 75, None, []
    while time.monotonic() < deadline:
        volume = cluster.get_volume("disk")
        state = {key: volume[key] for key in ("owner", "mirror", "witness", "complete_copies")}
        if state != previous_state:
            log_step(previous_state := state)
            mirrors.append(volume["mirror"])
        if volume["mirror"] != "n0" and volume["mirror"] in volume["complete_copies"]:
            break
        time.sleep(0.1)
    stop_writers(writers, 10)
    log_step("errors:", [writer.error for writer in writers], "wrong:", [w.count_wrong_blocks() for w in writers])
    log_step(cluster.read_log("orchestrators")[-1200:])
    assert " is slow:" in cluster.read_log("orchestrators"), "n0 was not marked"
    return IS_CONTROL or witness not in mirrors, f"witness {witness}; mirrors {mirrors}"


run_script(check_promise)
