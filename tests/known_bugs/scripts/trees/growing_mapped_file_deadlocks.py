"""On a single mount, growing a file with ftruncate while its last page is stored to and read deadlocks for good.

Promise: FIL-7 and FIL-8: shared mappings work beside the other calls on the file. Release 0.4.0 passes.
Trigger: one mount, no fault. Two processes store to the last page of a file through shared mappings, and now and then
    pread it. A third grows the file by 100 bytes at a time with ftruncate.
Effect: within a dozen extensions all three hang, and no timeout ends that; killing them does. The mount keeps its
    session and its write capability, so other mounts' changes of the file hang too.
Cause: the kernel holds writebacks back until the reply to a truncation. The pread starts one, and the next store locks
    the page and awaits it (fuse_page_mkwrite). The mount delays the reply until it has raised the kernel's size
    (wait_for_sync, src/gateway/fuse/setattr_handler.cpp). That FUSE_NOTIFY_STORE awaits the same page's lock, and
    notify_raised_size stops waiting only beside a page read or a stale drop (src/gateway/fuse/attribute_sync.cpp).
    An mmap or a recall that launders the page closes the same cycle. The script prints the kernel stacks. --control
    grows the file with pwrite.
"""

import ctypes
import mmap
import multiprocessing
import os
import random
import time

from tree_common import IS_CONTROL, RETRY_OPTIONS, log_event, run_reproducer

GROWTH_BYTES, MAPPING_SIZE = 100, 1 << 28
RUN_SECONDS, HANG_SECONDS = 45, 40


def repeat_call(function, call_count):
    try:
        while True:
            function()
            call_count.value += 1
            time.sleep(random.random() * 0.001)
    except OSError:
        os._exit(1)


def store_to_last_page(path, size, call_count):
    descriptor, libc = os.open(path, os.O_RDWR), ctypes.CDLL(None)
    libc.mmap.restype = ctypes.c_void_p  # Python's mmap cannot map beyond the end of the file.
    address = libc.mmap(
        None,
        ctypes.c_size_t(MAPPING_SIZE),
        mmap.PROT_READ | mmap.PROT_WRITE,
        mmap.MAP_SHARED,
        descriptor,
        ctypes.c_long(0),
    )

    def access_page():
        if random.random() < 0.7:
            ctypes.memset(address + size.value - 1, 1, 1)
        else:
            os.pread(descriptor, 1, size.value - 1)

    repeat_call(access_page, call_count)


def grow_file(path, size, call_count):
    descriptor = os.open(path, os.O_RDWR)

    def add_bytes():
        if IS_CONTROL:
            os.pwrite(descriptor, bytes(GROWTH_BYTES), size.value)
        else:
            os.ftruncate(descriptor, size.value + GROWTH_BYTES)
        size.value += GROWTH_BYTES

    repeat_call(add_bytes, call_count)


def log_kernel_stacks(label, pid):
    for thread in os.listdir(f"/proc/{pid}/task"):
        try:
            with open(f"/proc/{pid}/task/{thread}/stack") as stack:
                frames = [line.split()[1].split("+")[0] for line in stack][:6]
        except OSError:
            continue
        if any("fuse" in frame or "folio" in frame for frame in frames):
            log_event(label, frames)


def check(cluster):
    cluster.start_all(3)
    cluster.create_volume("tree", kind="file")
    mount = cluster.start_mount("tree", *RETRY_OPTIONS)
    (path := mount.path / "file").write_bytes(bytes(GROWTH_BYTES))
    size, growth_count, access_count = (multiprocessing.RawValue("l", value) for value in (GROWTH_BYTES, 0, 0))
    processes = [
        multiprocessing.Process(target=function, args=(path, size, count), daemon=True)
        for function, count in [(store_to_last_page, access_count)] * 2 + [(grow_file, growth_count)]
    ]
    for process in processes:
        process.start()
    start_time = progress_time = time.monotonic()
    previous_count = None
    while progress_time < start_time + RUN_SECONDS:
        time.sleep(0.5)
        assert all(process.is_alive() for process in processes), "a call failed"
        if previous_count != (previous_count := growth_count.value):
            progress_time = time.monotonic()
        if time.monotonic() > progress_time + HANG_SECONDS:
            for process in processes:
                log_kernel_stacks("caller", process.pid)
            log_kernel_stacks("thread of the mount", mount.process.pid)
            return (
                True,
                f"expected all calls to return; after {previous_count} extensions none returned for {HANG_SECONDS} s",
            )
    return False, f"expected all calls to return; {previous_count} extensions did in {RUN_SECONDS} s"


run_reproducer(check)
