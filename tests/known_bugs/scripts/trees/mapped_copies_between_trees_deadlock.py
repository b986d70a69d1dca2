"""Two hosts that write a file of one tree from a mapping of a file of another tree, in opposite directions,
deadlock.

Promise: CAP-2 and CAP-3: a write recalls the other mounts' capabilities, and only an unresponsive mount delays others.
    journal/decisions/file-capabilities.md lists this cycle under "What must never wait".
Trigger: two trees, each with two mounts, as on two hosts. One process maps x/file read-only and pwrite()s from that
    mapping to y/file. The other does the reverse on the other two mounts. No fault.
Effect: both calls hang for good, after a few writes. All four sessions keep being renewed, so no timeout ends it.
Cause: a recall of the write capability awaits the inode's lock, whose holder awaits a page of its buffer. The escape
    after 1 s requires mount.stalled_read_count > 0 (src/gateway/fuse/grants.cpp), which counts only this mount's
    page reads. Here the stalled read belongs to the other tree's mount. With --control both files are in one tree.
"""

import mmap
import multiprocessing
import os
import time

from tree_common import IS_CONTROL, RETRY_OPTIONS, run_reproducer

HANG_SECONDS = 40
RUN_SECONDS = 60


def copy_repeatedly(source_path, target_path, write_count):
    source = mmap.mmap(os.open(source_path, os.O_RDONLY), 0, prot=mmap.PROT_READ)
    target = os.open(target_path, os.O_WRONLY)
    try:
        while True:
            os.pwrite(target, memoryview(source)[:4096], 4096)
            write_count.value += 1
    except OSError:
        os._exit(1)


def check(cluster):
    cluster.start_all(3)
    hosts = [{}, {}]
    for name in ("x", "y"):
        cluster.create_volume(name, kind="file")
        for paths in hosts:
            directory = paths["x"].parent if IS_CONTROL and name == "y" else cluster.mount(name, *RETRY_OPTIONS)
            paths[name] = directory / f"file-{name}"
        hosts[0][name].write_bytes(bytes(8192))
    counts = [multiprocessing.RawValue("l") for _ in hosts]
    processes = [
        multiprocessing.Process(target=copy_repeatedly, args=(paths[source], paths[target], count), daemon=True)
        for paths, (source, target), count in zip(hosts, ("xy", "yx"), counts)
    ]
    for process in processes:
        process.start()
    start_time = progress_time = time.monotonic()
    total = 0
    while time.monotonic() < start_time + RUN_SECONDS:
        time.sleep(1)
        assert all(process.is_alive() for process in processes), "a write failed"
        if total < (total := sum(count.value for count in counts)):
            progress_time = time.monotonic()
        if time.monotonic() > progress_time + HANG_SECONDS:
            return True, f"expected the writes to continue; after {total} writes none returned for {HANG_SECONDS} s"
    return False, f"expected the writes to continue; {total} returned in {RUN_SECONDS} s"


run_reproducer(check)
