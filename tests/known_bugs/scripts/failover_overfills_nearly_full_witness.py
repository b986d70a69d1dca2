"""OWN-9, DSK-9: disks that fail over to a witness with 40 MiB free overfill it, and their I/O stops.

--control leaves the witness no free bytes.
"""

import collections
import errno
import os
import time
from concurrent.futures import ThreadPoolExecutor

from fleet_harness import MIB, NbdConnection, log_message, require_condition, run_main

DISK_COUNT = 30
REQUEST_TIMEOUT = 30
NBD_CMD_TRIM = 4


def try_write(connection, offset, length):
    """Returns "ok", "no_space" or the text of another error."""
    try:
        connection.write_range(offset, os.urandom(length))
    except OSError as error:
        return "no_space" if error.errno == errno.ENOSPC else str(error)
    return "ok"


def try_read(name):
    try:
        NbdConnection(name, timeout=10).read_range(0, 4096)
    except OSError as error:
        return str(error)
    return "ok"


def run_scenario(cluster, is_control):
    for index in range(3):
        cluster.add_node(f"n{index}", f"r{index}")
    cluster.distribute_files()
    for name, capacity in (("n0", "2G"), ("n1", "2G"), ("n2", "500M")):
        cluster.node_options = ["--capacity", capacity]
        cluster.start_node(name)
    cluster.start_nbd_gateway(retry_timeout="60s")
    names = [f"disk{index}" for index in range(DISK_COUNT)]
    connections = []
    for name in names:
        cluster.create_disk(name, "--owner", "n0", "--mirror", "n1")
        connections.append(NbdConnection(name, timeout=REQUEST_TIMEOUT))
        connections[-1].write_range(0, os.urandom(4 * MIB))
    cluster.create_disk("resident", "--owner", "n2", "--mirror", "n1", size="1G")
    resident = NbdConnection("resident", timeout=REQUEST_TIMEOUT)
    offset = 0
    while (outcome := try_write(resident, offset, MIB)) == "ok":
        offset += MIB
    require_condition(outcome == "no_space", f"filling n2 failed: {outcome}")
    if not is_control:
        resident.run_request(NBD_CMD_TRIM, 100 * MIB, 40 * MIB)

    cluster.stop_process("n0")
    time.sleep(5)
    with ThreadPoolExecutor(DISK_COUNT) as executor:
        write_counts = collections.Counter(executor.map(lambda each: try_write(each, 0, 4 * MIB), connections))
        log_message(f"concurrent overwrites of 4 MiB: {dict(write_counts)}")
        read_counts = collections.Counter(executor.map(try_read, names))
        log_message(f"reads through new connections: {dict(read_counts)}")
    outcome = try_write(resident, 0, 4096)
    log_message(f"overwrite of 4 KiB of the resident disk: {outcome}")
    cluster.run_command("status", verbose=True, check=False)
    return outcome != "ok" or set(read_counts) != {"ok"} or not set(write_counts) <= {"ok", "no_space"}


if __name__ == "__main__":
    run_main(run_scenario)
