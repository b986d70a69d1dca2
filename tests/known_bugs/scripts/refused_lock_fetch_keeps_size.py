"""FIL-4: a lock that is granted just before a move keeps the kernel's size, so appended bytes give SIGBUS.

One mount appends under flock, and the other takes the lock. It reads its mapping only if the kernel's size is stale,
so no page is cached. The tree is detached and attached repeatedly. --control: the reader's mount has --retry-timeout.
"""

import ctypes
import fcntl
import mmap
import os
import resource
import signal
import struct
import time

from mount_harness import MIB, Cluster, HarnessError, run_test, start_child

MAPPING_SIZE, MAX_MOVE_COUNT = 4096 * MIB, 100
AT_EMPTY_PATH, AT_STATX_DONT_SYNC, STATX_SIZE = 0x1000, 0x4000, 0x200


def get_cached_size(descriptor):
    status = ctypes.create_string_buffer(256)
    if ctypes.CDLL(None).statx(descriptor, b"", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, status) != 0:
        raise HarnessError(f"statx failed for descriptor {descriptor}")
    return struct.unpack_from("40xQ", status)[0]


def set_lock(descriptor, operation):
    while True:
        try:
            return fcntl.flock(descriptor, operation)
        except BlockingIOError:
            time.sleep(0.002)


def read_appended_pages(writer_path, reader_path):
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    writer, reader = os.open(writer_path, os.O_RDWR | os.O_CREAT), os.open(reader_path, os.O_RDWR)
    os.ftruncate(reader, MAPPING_SIZE)
    mapping = mmap.mmap(reader, MAPPING_SIZE, prot=mmap.PROT_READ)
    mapping.madvise(mmap.MADV_RANDOM)
    os.ftruncate(reader, 0)
    for offset in range(0, MAPPING_SIZE, mmap.PAGESIZE):
        set_lock(writer, fcntl.LOCK_EX)
        os.pwrite(writer, b"a", offset)
        set_lock(writer, fcntl.LOCK_UN)
        set_lock(reader, fcntl.LOCK_EX)
        if get_cached_size(reader) <= offset and mapping[offset] != ord("a"):
            raise HarnessError(f"the byte at offset {offset} is {mapping[offset]}")
        set_lock(reader, fcntl.LOCK_UN)


def test_lock(scratch_directory, is_control):
    cluster = Cluster(scratch_directory / "cluster")
    cluster.run_command("volume", "create", "tree", "--kind", "file")
    retry_options = ["--retry-timeout", "60s"]
    writer_path = cluster.mount_tree("tree", *retry_options)[0] / "file"
    reader_path = cluster.mount_tree("tree", *(retry_options if is_control else []))[0] / "file"
    process_id = start_child(read_appended_pages, writer_path, reader_path)
    time.sleep(2)
    for move_count in range(1, MAX_MOVE_COUNT + 1):
        for verb in ["detach", "attach"]:
            volume = cluster.run_json("volume", "show", "tree")
            cluster.run_command("verb", verb, "tree", "--node", volume["owner"], "--generation", volume["generation"])
        time.sleep(0.3)
        has_exited, status = os.waitpid(process_id, os.WNOHANG)
        if has_exited and os.waitstatus_to_exitcode(status) != -signal.SIGBUS:
            raise HarnessError(f"the reader ended with wait status {status}")
        if has_exited:
            print(f"the reader got SIGBUS under its lock in move {move_count}")
            return True
    print(f"the file has grown by {writer_path.stat().st_size // mmap.PAGESIZE} pages in {MAX_MOVE_COUNT} moves")
    return False


run_test(test_lock)
