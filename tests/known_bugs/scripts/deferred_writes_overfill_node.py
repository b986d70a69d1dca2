"""Sequential writes over fragmented ranges overfill a node, after which another disk's overwrites fail.

A node's free space omits the deferred part of a confirmed write, so every disk is admitted to the same free bytes.
--control sends the writes to ranges that are not fragmented.
"""

import os
import subprocess
import time

import nbd
from store_harness import IS_CONTROL, MIB, Cluster, describe_space, log_message, run_test, try_write, wait_until

DISK_COUNT = 10
FRAGMENTED_SIZE = 2 * MIB
WRITE_SIZE = 32 * MIB
TRIMMED_MIB = 100
QUEUE_DEPTH = 256


def fragment_range(handle):
    handle.pwrite(os.urandom(FRAGMENTED_SIZE), 0)
    data = nbd.Buffer.from_bytearray(bytearray(b"x"))
    for offset in range(0, FRAGMENTED_SIZE, 2):
        handle.aio_pwrite(data, offset, completion=lambda _: 1)
        while handle.aio_in_flight() >= QUEUE_DEPTH:
            handle.poll(-1)
    while handle.aio_in_flight():
        handle.poll(-1)


def check_overwrites(directory):
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4G", "tmpfs", directory], check=True)
    cluster = Cluster(directory, 3, ["--capacity", "1G"], has_orchestrator=False).start_all()
    cluster.create_volume("source", "64M", "n0", "n1")
    fragment_range(cluster.open_disk("source"))
    cluster.run_command("snapshot", "create", "source@first")
    handles = []
    for name in (f"disk{index}" for index in range(DISK_COUNT)):
        cluster.run_command("volume", "create", name, "--from-snapshot", "source@first",
                            "--owner", "n0", "--mirror", "n1")
        cluster.run_command("snapshot", "create", f"{name}@first")
        handles.append(cluster.open_disk(name))
    log_message("after cloning:", describe_space(cluster))
    cluster.create_volume("other", "2G", "n0", "n1")
    other, data = cluster.open_disk("other"), os.urandom(WRITE_SIZE)
    filled_mib = 0
    while not try_write(other, data[:MIB], filled_mib * MIB):
        filled_mib += 1
    other.trim(TRIMMED_MIB * MIB, 0)
    wait_until(lambda: all(node["free_bytes"] > WRITE_SIZE + MIB for node in cluster.list_nodes().values()), 60,
               "free space")
    time.sleep(5)  # Lets the nodes free the trimmed segments.
    log_message("before the writes:", describe_space(cluster))
    log_message("errors of the writes:",
                [try_write(handle, data, FRAGMENTED_SIZE if IS_CONTROL else 0) for handle in handles])
    time.sleep(15)
    log_message("after the writes:", describe_space(cluster))
    for index in range(TRIMMED_MIB, TRIMMED_MIB + 50):
        if error := try_write(other, data[:MIB], index * MIB):
            log_message(f"the overwrite of MiB {index} of the other disk failed with {error}")
            time.sleep(20)
            log_message("error of a 4 KiB overwrite after 20 s:", try_write(other, data[:4096], index * MIB))
            return True
    return False


run_test(check_overwrites)
