"""After one chmod on another mount, the first mapping of a growing file gives SIGBUS below the size from fstat.

In each round, mount B appends to a new file. On mount A, one process overwrites its first byte, and another calls
fstat, maps that size and reads the last byte.
--fstat: the first process on A polls the file with fstat instead.
--control: B does not call chmod.
"""

import collections
import mmap
import os
import resource
import signal
import sys
import time

from mount_harness import Cluster, HarnessError, run_test, start_child

ROUND_COUNT = 300


def repeat_call(function, *arguments):
    while True:
        function(*arguments)


def read_last_byte(descriptor):
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    return mmap.mmap(descriptor, 0, mmap.MAP_SHARED, mmap.PROT_READ)[-1]  # Length 0 maps the size from fstat.


def test_mappings(scratch_directory, is_control):
    cluster = Cluster(scratch_directory / "cluster")
    cluster.run_command("volume", "create", "tree", "--kind", "file")
    reader_mount, writer_mount = (cluster.mount_tree("tree")[0] for _ in range(2))
    statuses = collections.Counter()
    for name in map(str, range(ROUND_COUNT)):
        writer = os.open(writer_mount / name, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        os.write(writer, b"a")
        reader = os.open(reader_mount / name, os.O_RDWR)
        if not is_control:
            os.fchmod(writer, 0o640)
        os.fstat(reader)
        local_call = (os.fstat, reader) if "--fstat" in sys.argv else (os.pwrite, reader, b"a", 0)
        children = [start_child(repeat_call, os.write, writer, b"a" * 4096), start_child(repeat_call, *local_call)]
        time.sleep(0.01)
        statuses[os.waitstatus_to_exitcode(os.waitpid(start_child(read_last_byte, reader), 0)[1])] += 1
        for process_id in children:
            os.kill(process_id, signal.SIGKILL)
            os.waitpid(process_id, 0)
        os.close(reader)
        os.close(writer)
    if set(statuses) - {0, -signal.SIGBUS}:
        raise HarnessError(f"unexpected exit statuses of the readers: {statuses}")
    print(f"SIGBUS in {statuses[-signal.SIGBUS]} of {ROUND_COUNT} rounds")
    return statuses[-signal.SIGBUS] > 0


run_test(test_mappings)
