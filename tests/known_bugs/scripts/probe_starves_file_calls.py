"""FIL-4: calls on a mapped file stall while this mount truncates it and another appends and changes its mode.

--control: the other mount is idle.
"""

import ctypes
import mmap
import os
import random
import time

from mount_harness import KIB, Cluster, run_test, start_child

FILE_SIZE, DURATION, MAX_LATENCY = 64 * KIB, 30, 2


def make_operations(path):
    descriptor, append_descriptor = os.open(path, os.O_RDWR), os.open(path, os.O_WRONLY | os.O_APPEND)
    mapping = mmap.mmap(descriptor, FILE_SIZE)
    start = ctypes.c_char.from_buffer(mapping)
    library, source = ctypes.CDLL(None), os.open("/dev/urandom", os.O_RDONLY)

    def store_bytes():
        # Beyond the file's size, read(2) fails with EFAULT where a direct store would raise SIGBUS.
        library.read(source, ctypes.byref(start, random.randrange(FILE_SIZE - 8)), ctypes.c_size_t(8))
        time.sleep(0.0002)

    return {"store": store_bytes,
            "fstat": lambda: os.fstat(descriptor),
            "lseek": lambda: os.lseek(descriptor, 0, os.SEEK_END),
            "truncate": lambda: os.truncate(path, random.randrange(FILE_SIZE)),
            "chmod": lambda: os.fchmod(descriptor, random.choice([0o644, 0o666])),
            "append": lambda: os.write(append_descriptor, b"x" * 500)}


def run_operation(name, operation):
    deadline, max_latency, call_count = time.monotonic() + DURATION, 0, 0
    while (start_time := time.monotonic()) < deadline:
        operation()
        max_latency, call_count = max(max_latency, time.monotonic() - start_time), call_count + 1
    print(f"{name}: {call_count} calls, maximum latency {max_latency:.2f} s\n", end="")
    os._exit(3 if max_latency > MAX_LATENCY else 0)


def test_starvation(scratch_directory, is_control):
    cluster = Cluster(scratch_directory / "cluster")
    cluster.run_command("volume", "create", "tree", "--kind", "file")
    paths = [cluster.mount_tree("tree")[0] / "file" for _ in range(2)]
    paths[0].write_bytes(b"a" * FILE_SIZE)
    local, remote = map(make_operations, paths)
    process_ids = [start_child(run_operation, name, local[name]) for name in ("store", "fstat", "truncate")]
    if not is_control:
        process_ids += [start_child(run_operation, f"remote {name}", remote[name]) for name in ("append", "chmod")]
    statuses = [os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1]) for process_id in process_ids]
    if set(statuses) - {0, 3}:
        raise RuntimeError(f"the workers exited with {statuses}")
    return 3 in statuses


run_test(test_starvation)
