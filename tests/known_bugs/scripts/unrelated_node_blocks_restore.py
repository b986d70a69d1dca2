"""A dead node that never had a role stops all I/O of a volume whose restore meets a sector lost on both copies.

The volume has had 32 generations since that write. With --control, the unrelated node keeps running.
"""
import time

import nbd
from transfer_harness import IS_CONTROL, KIB, MIB, Cluster, corrupt_content, fill_disk, log_message, run_test


def test_restore(directory):
    cluster = Cluster(directory, 6, ["--capacity", "1G"], retry_timeout="5s").start_all()
    cluster.create_volume("disk", "40M", "n0", "n1")
    disk = cluster.open_disk("disk")
    first_mib = fill_disk(disk, 0, 1)
    expected = fill_disk(disk, 1, 40)
    cluster.run_command("snapshot", "create", "disk@base")
    fill_disk(disk, 0, 40)
    disk.shutdown()
    for index in range(32):
        cluster.run_command("volume", "limit", "disk", "--iops", 100000 + index)
    time.sleep(3)
    for name in ("n0", "n1"):
        corrupt_content(cluster.get_data_directory(name), first_mib[300 * KIB:])
    log_message(cluster.describe_volume("disk"))
    if not IS_CONTROL:
        cluster.stop_process("n4" if cluster.get_volume("disk")["witness"] == "n5" else "n5")
    result = cluster.run_command("snapshot", "restore", "disk@base", check=False, timeout=30)
    log_message("snapshot restore exits with", result.returncode, result.stderr.strip())
    time.sleep(10)
    try:
        return cluster.open_disk("disk").pread(MIB, 20 * MIB) != expected
    except nbd.Error as error:
        log_message(error, cluster.describe_volume("disk"))
        return True


run_test(test_restore)
