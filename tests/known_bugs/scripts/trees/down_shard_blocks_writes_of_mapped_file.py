"""While a data shard is down, one page fault on its bytes blocks the writes to that file, on every mount.

Promise: OFL-2 and shards.md, "Shard down": only reads of its bytes wait; writes continue.
Trigger: both copies of one data shard are killed; the root's members stay up. A process on mount A maps an offloaded
    file read-only and touches a page of that shard, and is then killed. Both mounts have --retry-timeout 60s, as the
    packaged unit does.
Effect: an append on mount B, which needs nothing of that shard, waits for the rest of A's retry timeout (about 57 s).
    On mount A, open() of the file for an append or for O_TRUNC does not return for as long as the shard is down.
Cause: fetch_pages marks the pages as cached and then awaits the Read (src/gateway/fuse/page_cache.cpp), so the
    recall's invalidation waits for their locks until that attempt fails (page_cache.cpp). read_pages retries
    for ever, also after its caller has died (page_cache.cpp), and every open of a file without `may_be_mapped`
    makes the kernel invalidate all pages (src/gateway/fuse/file_handlers.cpp), which waits for the same locks.
    --control reads the file with read(2) instead of a mapping.
"""

import os
import subprocess
import sys
import threading
import time

from tree_common import IS_CONTROL, MIB, RETRY_OPTIONS, log_event, run_reproducer

WRITE_TIMEOUT_SECONDS = 20
MAPPED_READER = "import mmap, os, sys; mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ)[:]"
PLAIN_READER = "import sys; open(sys.argv[1], 'rb').read()"


def measure_append(path, timeout_seconds):
    """Returns the duration of an open and an append, or None if they have not returned."""

    def append_byte():
        with open(path, "ab", 0) as file:
            file.write(b"x")
        durations.append(time.monotonic() - start_time)

    durations, start_time = [], time.monotonic()
    thread = threading.Thread(target=append_byte, daemon=True)
    thread.start()
    thread.join(timeout_seconds)
    assert durations or thread.is_alive(), "the append failed"
    return round(durations[0], 1) if durations else None


def check(cluster):
    cluster.start_all(12, orchestrator=True)
    cluster.run("volume", "create", "tree", "--kind", "file", "--shard-size", "8M")
    first, second = (cluster.start_mount("tree", *RETRY_OPTIONS) for _ in range(2))
    (first.path / "file").write_bytes(os.urandom(24 * MIB))
    (first.path / "filler").write_bytes(os.urandom(9 * MIB))
    time.sleep(2)
    volume = cluster.get_volume("tree")
    root_members = {volume["owner"], volume["mirror"], volume["witness"]}
    shard = next(
        shard
        for shard in volume["shards"][1:]
        if not root_members & {shard["owner"], shard["mirror"]} and shard["allocated_bytes"] > 2 * MIB
    )
    for pid in [cluster.get_pid(shard[role]) for role in ("owner", "mirror")]:
        os.kill(pid, 9)
    time.sleep(5)
    reader = subprocess.Popen(
        [sys.executable, "-c", PLAIN_READER if IS_CONTROL else MAPPED_READER, first.path / "file"]
    )
    time.sleep(3)
    assert reader.poll() is None, "the reader needs no byte of the shard"
    reader.kill()
    time.sleep(1)
    log_event(f"shard {shard['index']} is down, and the reader is killed")
    other_seconds = measure_append(second.path / "file", 80)
    same_seconds = measure_append(first.path / "file", 70)
    is_bug = any(seconds is None or seconds > WRITE_TIMEOUT_SECONDS for seconds in (other_seconds, same_seconds))
    return (
        is_bug,
        (
            f"expected both appends to return at once; on the other mount it took {other_seconds} s, and on the "
            f"reader's mount {'over 70' if same_seconds is None else same_seconds} s"
        ),
    )


run_reproducer(check)
