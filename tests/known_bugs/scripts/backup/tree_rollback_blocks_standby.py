"""An interrupted increment that deletes small files leaves the standby's file tree unavailable until space is added.

Promise: docs/runbooks/standby.md: "Whatever fails, the standby has one whole snapshot of each volume that it has", and
    it "returns to the previous snapshot within about 10 s" (STB-1, BAK-6).
Trigger: files of 4 KiB take a third of the capacity of the standby's nodes. The source deletes them and adds a large
    file. The importer is killed during that increment.
Effect: the rollback must store every deleted file a second time, and stays blocked with no_space. The tree cannot be
    mounted.
Cause: such files are records, whose deletions src/volume/snapshot/import_commands.cpp applies at once. Only punches
    wait for the commit (src/backup/increment.cpp).
In the control, the source deletes nothing before the same interruption.
"""

import concurrent.futures
import os
import shutil
import subprocess
import time

from backup_common import IS_CONTROL, KIB, MIB, RETRY_OPTIONS, run_script, start_cluster

DIRECTORY_COUNT, FILES_PER_DIRECTORY = 8, 2500


def export_stream(cluster, snapshot_name, *arguments):
    cluster.run("snapshot", "create", f"mail@{snapshot_name}")
    return cluster.run("snapshot", "export", f"mail@{snapshot_name}", *arguments, text=False, stderr=None).stdout


def fill_directory(directory):
    directory.mkdir()
    for index in range(FILES_PER_DIRECTORY):
        (directory / str(index)).write_bytes(os.urandom(4 * KIB))


def check_promise():
    from harness.environment import wait_until

    source, standby = start_cluster(), start_cluster(arguments=("--capacity", "300M"))
    source.run("volume", "create", "mail", "--kind", "file")
    mount = source.start_mount("mail", *RETRY_OPTIONS)
    directories = [mount.path / f"user{index}" for index in range(DIRECTORY_COUNT)]
    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        list(executor.map(fill_directory, directories))
        full_stream = export_stream(source, "day1")
        list(executor.map(shutil.rmtree, [] if IS_CONTROL else directories))
    (mount.path / "archive").write_bytes(os.urandom(24 * MIB))
    mount.stop()
    increment = export_stream(source, "day2", "--since", "day1")
    importer = standby.spawn("snapshot", "import", "mail", stdin=subprocess.PIPE, text=False)
    error_text = importer.communicate(full_stream)[1]
    assert importer.returncode == 0, error_text

    time.sleep(3)
    initial_bytes = standby.get_volume("mail")["allocated_bytes"]
    importer = standby.spawn("snapshot", "import", "mail", stdin=subprocess.PIPE, text=False, bufsize=0)
    importer.stdin.write(increment[:-MIB])
    wait_until(
        lambda: standby.get_volume("mail")["allocated_bytes"] > initial_bytes + 12 * MIB, "the import's writes", 20
    )
    importer.kill()
    deadline = time.monotonic() + 60
    while (restore := standby.run_json("snapshot", "list", "mail")["restore"]) and time.monotonic() < deadline:
        time.sleep(1)
    return not restore, f"expected the rollback to end about 10 s after the kill; the pending restore is {restore}"


run_script(check_promise)
