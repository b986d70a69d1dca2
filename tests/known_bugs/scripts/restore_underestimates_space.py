"""SNP-5: a restore of many small files passes its space check, fills the node, and leaves the tree refusing I/O.

Space is freed in steps until the check passes. --control stores the same number of bytes in one file.
"""

import os
import shutil
import signal
import time

from store_harness import IS_CONTROL, MIB, Cluster, log_message, run_test, try_write, wait_until

FILE_COUNT, FILE_SIZE = 20000, 100


def check_restore(directory):
    cluster = Cluster(directory, 3, ["--capacity", "1G"], has_orchestrator=False, retry_timeout="3s").start_all()
    cluster.create_volume("tree", "1G", "n0", "n1", kind="file")
    path = cluster.mount_tree("tree") + "/files"
    os.mkdir(path)
    for index in range(1 if IS_CONTROL else FILE_COUNT):
        with open(f"{path}/{index}", "wb") as file:
            file.write(os.urandom(FILE_SIZE * (FILE_COUNT if IS_CONTROL else 1)))
    cluster.run_command("snapshot", "create", "tree@first")
    shutil.rmtree(path)
    time.sleep(3)
    cluster.stop_process("mount-tree", signal.SIGTERM)
    cluster.create_volume("filler", "2G", "n0", "n1")
    filler, offset = cluster.open_disk("filler"), 0
    while not try_write(filler, b"x" * MIB, offset):
        offset += MIB
    time.sleep(3)
    while (result := cluster.run_command("snapshot", "restore", "tree@first", check=False)).returncode == 3:
        log_message(result.stderr.strip())
        offset -= MIB // 2
        filler.trim(MIB // 2, offset)
        time.sleep(0.3)
    log_message("the restore exited with", result.returncode, result.stderr)
    if wait_until(lambda: "STOPPED" not in cluster.run_command("status").stdout, 30):
        return False
    log_message(cluster.run_command("status").stdout)
    return True


run_test(check_restore)
