"""The kernel loses direct I/O into a shared mapping if no mount finds the buffer, and the file is mapped meanwhile.

--control: the file is not mapped again.
"""

import concurrent.futures
import mmap
import os
import signal
import threading
from pathlib import Path

from mount_harness import Cluster, run_test, wait_until

DATA = b"data"


def is_waiting_for_reply(thread_id):
    return Path(f"/proc/self/task/{thread_id}/wchan").read_text() == "request_wait_answer"


def test_read_into_mapping(scratch_directory, is_control):
    cluster = Cluster(scratch_directory / "cluster")
    cluster.run_command("volume", "create", "tree", "--kind", "file")
    target_path = cluster.mount_tree("tree")[0] / "target"
    # This mount cannot identify its callers.
    source_mount, parent = cluster.mount_tree("tree", prefix=["unshare", "--pid", "--fork", "--kill-child"])
    process_id = int(Path(f"/proc/{parent.pid}/task/{parent.pid}/children").read_text())
    (source_mount / "source").write_bytes(DATA)
    target_path.write_bytes(bytes(len(DATA)))
    source, target = os.open(source_mount / "source", os.O_RDONLY), os.open(target_path, os.O_RDWR)
    mapping = mmap.mmap(target, len(DATA))
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        thread_id = executor.submit(threading.get_native_id).result()
        os.kill(process_id, signal.SIGSTOP)
        try:
            wait_until(lambda: ") T" in Path(f"/proc/{process_id}/stat").read_text(), "the stop of the mount")
            result = executor.submit(os.preadv, source, [mapping], 0)
            wait_until(lambda: is_waiting_for_reply(thread_id), "the request of the read")
            if not is_control:
                mmap.mmap(target, len(DATA)).close()
        finally:
            os.kill(process_id, signal.SIGCONT)
    mapping.flush()
    stored = os.pread(target, len(DATA), 0)
    print(f"the read returned {result.result()}, and the file holds {stored}")
    return stored != DATA


run_test(test_read_into_mapping)
