"""BAK-4, BAK-6, DSK-10: an incremental import that does not fit cannot roll back, and the disk refuses even reads.

The increment discards one range and overwrites a later one. --control omits the discard.
"""

import contextlib
import subprocess

import nbd
from store_harness import BINARY, IS_CONTROL, MIB, Cluster, fill_disk, log_message, run_test, wait_until

READ_TIMEOUT = 35


def can_read_disk(cluster):
    with contextlib.suppress(nbd.Error):
        return len(cluster.open_disk("replica").pread(512, 0)) == 512
    return False


def export_stream(cluster, path, *arguments):
    with open(path, "wb") as stream:
        subprocess.run([BINARY, "snapshot", "export", *arguments], env=cluster.environment, stdout=stream, check=True)


def import_stream(cluster, path):
    with open(path, "rb") as stream:
        return subprocess.run([BINARY, "snapshot", "import", "replica"], env=cluster.environment, stdin=stream,
                              timeout=120).returncode


def check_import(directory):
    cluster = Cluster(directory, 3, ["--capacity", "2G"], retry_timeout="3s").start_all()
    cluster.create_volume("source", "1G", "n0", "n1")
    handle = cluster.open_disk("source")
    fill_disk(handle, 0, 600)
    cluster.run_command("snapshot", "create", "source@first")
    if not IS_CONTROL:
        handle.trim(100 * MIB, 0)
    fill_disk(handle, 100, 600)
    handle.shutdown()
    cluster.run_command("snapshot", "create", "source@second")
    export_stream(cluster, f"{directory}/full", "source@first")
    export_stream(cluster, f"{directory}/increment", "source@second", "--since", "first")
    for name in list(cluster.processes):
        cluster.stop_process(name)
    subprocess.run(["rm", "-r", f"{directory}/data"], check=True)

    cluster = Cluster(f"{directory}/target", 3, ["--capacity", "1G"], retry_timeout="3s").start_all()
    assert import_stream(cluster, f"{directory}/full") == 0
    log_message("the incremental import exited with", import_stream(cluster, f"{directory}/increment"))
    if wait_until(lambda: can_read_disk(cluster), READ_TIMEOUT):
        return False
    log_message(cluster.run_command("status").stdout)
    log_message(cluster.run_command("snapshot", "delete", "replica@first", check=False).stderr)
    return True


run_test(check_import)
