"""copy_file_range into a mapped file deadlocks the file on every mount if another mount truncates it at that moment.

Promise: FIL-11, FIL-7 and CAP-3: copy_file_range and mappings work beside other mounts' changes, and only an
    unresponsive mount delays others. FIL-17: SIGKILL ends a waiting caller at once.
Trigger: on mount A, one process reads a read-only mapping of a file, and another copies into that file with
    copy_file_range, as `cp` does. A process on mount B sets the file's size. No fault. With --zero-range,
    fallocate(FALLOC_FL_ZERO_RANGE) replaces the copy, with the same result.
Effect: all three hang, after 2 to 40 s of copies or within a second with --zero-range. No timeout ends that, since A
    keeps renewing its session. The copying process ignores SIGKILL.
Cause: measured: after the reply, the copy waits in truncate_inode_pages_range for a page that the fault has locked,
    holding the inode's lock. A's kernel keeps a size above the file's, and A starts probe threads without end. From
    reading: that page read waits for the right size (is_size_ready, src/gateway/fuse/page_cache.cpp). The mount
    counts the resize as ended at its reply (src/gateway/fuse/file_change.cpp), but the kernel ignores attributes
    until the call returns (FUSE_I_SIZE_UNSTABLE), so each probe ends with EAGAIN
    (src/gateway/fuse/attribute_sync.cpp). --control writes the same bytes with pwrite.
"""

import ctypes
import mmap
import multiprocessing
import os
import random
import sys
import time

from tree_common import IS_CONTROL, RETRY_OPTIONS, log_event, run_reproducer

MIN_SIZE, SIZE_RANGE = 9192, 20_000
FALLOC_FL_ZERO_RANGE = 0x10
RUN_SECONDS, HANG_SECONDS = 100, 45


def repeat_call(function, call_count):
    try:
        while True:
            function()
            call_count.value += 1
            time.sleep(random.random() * 0.002)
    except OSError:
        os._exit(1)


def read_mapping(path, call_count):
    mapping = mmap.mmap(os.open(path, os.O_RDONLY), MIN_SIZE, prot=mmap.PROT_READ)
    repeat_call(lambda: mapping[500], call_count)


def copy_into_file(path, call_count):
    target, source = os.open(path, os.O_WRONLY), os.open(path.with_name("source"), os.O_RDONLY)
    libc = ctypes.CDLL(None)

    def change_file():
        length = MIN_SIZE + random.randrange(SIZE_RANGE)
        if IS_CONTROL:
            os.pwrite(target, os.pread(source, length, 0), 0)
        elif "--zero-range" in sys.argv:
            libc.fallocate(target, FALLOC_FL_ZERO_RANGE, ctypes.c_long(500), ctypes.c_long(100))
        else:
            os.copy_file_range(source, target, length, 0, 0)

    repeat_call(change_file, call_count)


def set_file_size(path, call_count):
    descriptor = os.open(path, os.O_WRONLY)
    repeat_call(lambda: os.ftruncate(descriptor, MIN_SIZE + random.randrange(SIZE_RANGE)), call_count)


def check(cluster):
    cluster.start_all(3)
    cluster.create_volume("tree", kind="file")
    first, second = (cluster.mount("tree", *RETRY_OPTIONS) / "file" for _ in range(2))
    first.write_bytes(bytes(MIN_SIZE))
    first.with_name("source").write_bytes(os.urandom(MIN_SIZE + SIZE_RANGE))
    counts = [multiprocessing.RawValue("l") for _ in range(3)]
    processes = [
        multiprocessing.Process(target=function, args=(path, count), daemon=True)
        for function, path, count in zip((read_mapping, copy_into_file, set_file_size), (first, first, second), counts)
    ]
    for process in processes:
        process.start()
    start_time = progress_time = time.monotonic()
    previous_counts = None
    while progress_time < start_time + RUN_SECONDS:
        time.sleep(0.5)
        assert all(process.is_alive() for process in processes), "a call failed"
        if previous_counts != (previous_counts := [count.value for count in counts]):
            progress_time = time.monotonic()
        if time.monotonic() > progress_time + HANG_SECONDS:
            for process in processes:
                with open(f"/proc/{process.pid}/stack") as stack:
                    log_event([line.split()[1].split("+")[0] for line in stack][:6])
            processes[1].kill()
            processes[1].join(5)
            return (
                True,
                (
                    f"expected all calls to return; after {previous_counts} calls none returned for "
                    f"{HANG_SECONDS} s, and SIGKILL {'did not end' if processes[1].is_alive() else 'ended'} the copy"
                ),
            )
    return False, f"expected all calls to return; {previous_counts} did in {RUN_SECONDS} s"


run_reproducer(check)
