"""FIL-3, FIL-4: open and access use the mode from before another mount's completed chmod.

Mount B appends to a file and alternates its mode between 0600 and 0644. On mount A, one process has the file mapped,
and after each chmod another user calls open or access.
A further process on A polls the file with fstat.
--control: the file is open, but not mapped.
"""

import collections
import mmap
import os
import time

from mount_harness import Cluster, get_error_name, run_test, start_child

DURATION, USER_ID = 15, 1000


def append_bytes(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    while True:
        os.write(descriptor, b"a")


def poll_size(descriptor):
    while True:
        os.fstat(descriptor)


def check_open(path):
    return get_error_name(lambda: os.close(os.open(path, os.O_RDONLY))) != "EACCES"


def check_access(path):
    return os.access(path, os.R_OK, effective_ids=True)


def test_chmod(scratch_directory, is_control):
    cluster = Cluster(scratch_directory / "cluster")
    cluster.run_command("volume", "create", "tree", "--kind", "file")
    reader_path, writer_path = (cluster.mount_tree("tree")[0] / "file" for _ in range(2))
    writer = os.open(writer_path, os.O_WRONLY | os.O_CREAT)
    os.write(writer, b"a")
    poller = os.open(reader_path, os.O_RDWR)
    if not is_control:
        mapping = mmap.mmap(poller, 1)
        mapping.read_byte()
    start_child(append_bytes, writer_path)
    start_child(poll_size, poller)
    failures, call_count, deadline = collections.Counter(), 0, time.monotonic() + DURATION
    while time.monotonic() < deadline:
        for check_permission in check_open, check_access:
            for mode in 0o600, 0o644:
                os.fchmod(writer, mode)
                os.seteuid(USER_ID)
                is_granted = check_permission(reader_path)
                os.seteuid(0)
                call_count += 1
                if is_granted != (mode == 0o644):
                    failures[f"{check_permission.__name__} returned {is_granted} at mode {mode:o}"] += 1
    print(f"wrong results in {call_count} calls: {dict(failures)}")
    return bool(failures)


run_test(test_chmod)
