"""SNP-5, DSK-10: a restore begins although a copy's node is already full, and the disk then refuses even reads.

By default, another program has filled the file system of the nodes. With --new-mirror, the mirror has crashed instead,
and the full witness substitutes for it. An orchestrator runs during the restore. --control fills nothing.
"""

import contextlib
import subprocess
import sys
import time

import nbd
from store_harness import IS_CONTROL, MIB, Cluster, fill_disk, log_message, run_test, try_write, wait_until

HAS_NEW_MIRROR = "--new-mirror" in sys.argv
READ_TIMEOUT = 25


def can_read_disk(cluster):
    with contextlib.suppress(nbd.Error):
        return len(cluster.open_disk("disk").pread(512, 0)) == 512
    return False


def fill_file_system(path):
    with contextlib.suppress(OSError), open(path, "wb", buffering=0) as file:
        while True:
            file.write(bytes(MIB))


def fill_witness(cluster):
    cluster.create_volume("filler", "2G", "n0", "n2")
    handle, offset = cluster.open_disk("filler"), 0
    while not try_write(handle, b"x" * MIB, offset):
        offset += MIB


def check_restore(directory):
    cluster = Cluster(directory, 3, has_orchestrator=False, retry_timeout="3s")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4G", "none", f"{directory}/data"], check=True)
    cluster.node_options["n2"] = ["--capacity", "1G"]
    cluster.start_all()
    cluster.create_volume("disk", "256M", "n0", "n1")
    handle = cluster.open_disk("disk")
    fill_disk(handle, 0, 100)
    cluster.run_command("snapshot", "create", "disk@first")
    fill_disk(handle, 0, 100)
    if HAS_NEW_MIRROR:
        if not IS_CONTROL:
            fill_witness(cluster)
        cluster.stop_process("n1")
    elif not IS_CONTROL:
        fill_file_system(f"{directory}/data/filler")
    cluster.start_process("orchestrator", "orchestrator", "run")
    time.sleep(7)
    handle.pread(512, 0)
    handle.shutdown()
    result = cluster.run_command("snapshot", "restore", "disk@first", check=False)
    log_message("the restore exited with", result.returncode, result.stderr)
    if wait_until(lambda: can_read_disk(cluster), READ_TIMEOUT):
        return False
    log_message(cluster.run_command("status").stdout)
    return True


run_test(check_restore)
