"""After an outage of 11 s, two mounts that write one file deadlock, and no timeout ends that.

Promise: CAP-2 and files.md, "Capabilities": mounts that write one file take turns, and a failover keeps capabilities
    and waits for no mount. CAP-3: only an unresponsive mount delays others, and only until its session ends.
Trigger: a process on mount A overwrites a file in a loop, and repeats a call after an error. Both copies' nodes crash,
    and restart 11 s later. A process on mount B starts to write the same file meanwhile. B's request reaches the
    restarted owner before A's; the script ensures that order by stopping A's mount process for about 1 s. Default mount
    options.
Effect: both writes hang although the tree is healthy and both sessions are renewed. They still hang after 45 s, well
    beyond the session timeout. Only killing A's writer, or another generation, ends it.
Cause: A's first write ends with an unknown outcome, which sets has_unknown_change, so A acquires the write capability
    again although it holds it (src/gateway/fuse/cached_inode.h, file_change.h). Once the background acquisition
    has been refused, the next write sends that request itself, holding the inode's lock (file_change.cpp). The owner
    queues it behind B's call (src/node/roles/recall_service.cpp), which awaits A's release. That release awaits
    the inode's lock (src/gateway/fuse/grants.cpp), whose holder awaits the queued acquisition. With --control
    the outage lasts 2 s, so that no write fails.
"""

import multiprocessing
import os
import signal
import time

from tree_common import IS_CONTROL, log_event, run_reproducer

OUTAGE_SECONDS = 2 if IS_CONTROL else 11
HANG_SECONDS = 45
ATTEMPT_COUNT = 3


def write_repeatedly(path, offset, is_enabled, success_count):
    descriptor = os.open(path, os.O_RDWR)
    while is_enabled.wait():
        try:
            os.pwrite(descriptor, b"x" * 100, offset)
            success_count.value += 1
        except OSError:
            pass


def check(cluster):
    cluster.start_all(3)
    cluster.create_volume("tree", kind="file")
    mounts = [cluster.start_mount("tree") for _ in range(2)]
    (mounts[0].path / "file").write_bytes(bytes(8192))
    switches = [multiprocessing.Event() for _ in mounts]
    counts = [multiprocessing.RawValue("l") for _ in mounts]
    for index, mount in enumerate(mounts):
        arguments = (mount.path / "file", 4096 * index, switches[index], counts[index])
        multiprocessing.Process(target=write_repeatedly, args=arguments, daemon=True).start()
    switches[0].set()
    for attempt in range(ATTEMPT_COUNT):
        switches[1].clear()
        time.sleep(1)
        volume = cluster.wait_until_healthy("tree")
        pids = [cluster.get_pid(volume[role]) for role in ("owner", "mirror")]
        for signal_number in (signal.SIGSTOP, signal.SIGKILL):  # The stop leaves a write unanswered.
            for pid in pids:
                os.kill(pid, signal_number)
            time.sleep(0.1)
        switches[1].set()
        time.sleep(OUTAGE_SECONDS)
        mounts[0].process.send_signal(signal.SIGSTOP)
        cluster.start_all()
        time.sleep(0.7)
        mounts[0].process.send_signal(signal.SIGCONT)
        cluster.wait_until_healthy("tree")
        time.sleep(2)
        previous_counts = [count.value for count in counts]
        log_event(f"attempt {attempt}: the tree is healthy again; successful writes: {previous_counts}")
        deadline = time.monotonic() + HANG_SECONDS
        while [count.value for count in counts] == previous_counts:
            if time.monotonic() > deadline:
                for index, mount in enumerate(mounts):
                    (mount.path / f"other{index}").write_bytes(b"content")
                return (
                    True,
                    (
                        f"expected both writers to continue; neither has completed a write for {HANG_SECONDS} s, "
                        "while both mounts write other files"
                    ),
                )
            time.sleep(0.5)
    return False, f"expected both writers to continue; they did after each of {ATTEMPT_COUNT} outages"


run_reproducer(check)
