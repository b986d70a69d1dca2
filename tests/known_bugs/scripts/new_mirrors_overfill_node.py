"""DSK-9: concurrent writes of volumes that failed over to a full witness take all of its room for garbage.

Overwrites of that node's own, complete volume then fail with ENOSPC. --control sends the same writes 0.3 s apart.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from store_harness import IS_CONTROL, MIB, Cluster, fill_disk, log_message, run_test, try_write

VOLUME_COUNT = int(os.environ.get("VOLUME_COUNT", 40))
CAPACITY = os.environ.get("CAPACITY", "1G")
WRITE_MIB = 4


def check_overwrites(directory):
    cluster = Cluster(directory, 3, has_orchestrator=False, retry_timeout="10s")
    cluster.node_options["n2"] = ["--capacity", CAPACITY]
    cluster.start_all()
    handles = []
    for index in range(VOLUME_COUNT):
        cluster.create_volume(f"disk{index}", "16M", "n0", "n1")
        handles.append(cluster.open_disk(f"disk{index}"))
        fill_disk(handles[-1], 0, WRITE_MIB)
    cluster.create_volume("resident", "64G", "n2", "n0")
    resident, offset = cluster.open_disk("resident"), 0
    while not try_write(resident, b"x" * MIB, offset):
        offset += MIB
    cluster.stop_process("n1")
    cluster.start_process("orchestrator", "orchestrator", "run")
    for handle in handles:
        handle.pread(512, 0)
    data = b"y" * (WRITE_MIB * MIB)

    def write_disk(handle):
        time.sleep(0.3)
        return try_write(handle, data, 0)

    with ThreadPoolExecutor(1 if IS_CONTROL else VOLUME_COUNT) as pool:
        errors = list(pool.map(write_disk, handles))
    log_message("writes after the failover:", {error: errors.count(error) for error in errors})
    errors = []
    for _ in range(10):
        time.sleep(1)
        errors.append(try_write(resident, b"z" * 4096, 0))
    log_message("overwrites of the resident volume:", errors)
    log_message(cluster.describe_volume("resident"))
    return "ENOSPC" in errors


run_test(check_overwrites)
