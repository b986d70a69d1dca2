"""Helpers for tests of the system calls on a FUSE mount."""

import concurrent.futures
import contextlib
import ctypes
import errno
import mmap
import os
import platform
import re
import shutil
import struct
import subprocess
import threading
import traceback

import pytest

from harness.environment import BINARY, wait_until
from harness.files import LIBC
from harness.guest import Guest

AT_EMPTY_PATH, AT_STATX_DONT_SYNC, STATX_BASIC_STATS = 0x1000, 0x4000, 0x7FF
FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE, FALLOC_FL_ZERO_RANGE = 0x1, 0x2, 0x10
KERNEL_VERSION = tuple(int(part) for part in re.findall(r"\d+", platform.release())[:2])
needs_shared_mappings = pytest.mark.skipif(KERNEL_VERSION < (6, 6), reason="shared mappings need Linux 6.6")
needs_system_call_numbers = pytest.mark.skipif(platform.machine() != "x86_64", reason="the numbers are those of x86-64")
WITHOUT_HANDLES = ["setpriv", "--bounding-set", "-dac_read_search"]  # Denies open_by_handle_at.
GUEST_MOUNT_SCRIPT = """
set -x
export FHV_CLUSTER=/tmp/cluster
/bin/fhv cluster up --nodes 3 --no-orchestrator
/bin/fhv volume create tree --kind file
/bin/fhv mount tree /mnt --retry-timeout 60s &
until grep -q ' /mnt ' /proc/mounts; do kill -0 $!; sleep 1; done
"""


@contextlib.contextmanager
def expect_errno(expected):
    with pytest.raises(OSError) as raised:
        yield
    assert errno.errorcode[raised.value.errno] == errno.errorcode[expected]


def get_cached_mode_and_size(descriptor):
    """Returns the kernel's copies, without a request to the mount."""
    status = ctypes.create_string_buffer(256)
    assert LIBC.statx(descriptor, b"", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_BASIC_STATS, status) == 0
    mode, size = struct.unpack_from("28xH10xQ", status)
    return mode & 0o777, size


def read_with_sendfile(descriptor):
    """Returns up to 1 MiB of the file. Some kernels serve this from their page cache, up to their own size."""
    with open(os.memfd_create("copy"), "rb") as copy:
        return os.pread(copy.fileno(), os.sendfile(copy.fileno(), descriptor, 0, 1 << 20), 0)


def start_process(function):
    """Returns the id of a forked process, whose exit status is 0 if function() returns."""
    if (process_id := os.fork()) == 0:
        try:
            function()
            os._exit(0)
        finally:
            traceback.print_exc()
            os._exit(1)
    return process_id


def run_in_processes(*functions):
    """Unlike threads, the processes keep running while one of them waits in a page fault."""
    process_ids = [start_process(function) for function in functions]
    assert {os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1]) for process_id in process_ids} == {0}


@contextlib.contextmanager
def open_on_mounts(mounts, content=b"", name="file"):
    """Creates a file with `content`, and yields a descriptor of it from each of `mounts`."""
    (mounts[0] / name).write_bytes(content)
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context((mount / name).open("r+b", 0)).fileno() for mount in mounts]


@contextlib.contextmanager
def mount_in_pid_namespace(cluster, name, prefix=(), options=()):
    """Yields the path of a mount that cannot identify the calling process, as when the mount runs in a container."""
    (path := cluster.root / f"mount-contained-{name}").mkdir()
    command = ["unshare", "--pid", "--fork", "--kill-child", *prefix, cluster.binary, "mount", name, path, *options]
    with subprocess.Popen(command, env=cluster.environment, process_group=cluster.cleanup_process.pid) as process:
        try:
            wait_until(path.is_mount, f"the mount of {name}")
            yield path
        finally:
            subprocess.run(["umount", "--lazy", path], check=False)
            process.kill()


@contextlib.contextmanager
def repeat_in_threads(function, thread_count):
    is_stopped = threading.Event()

    def repeat_function():
        while not is_stopped.is_set():
            function()

    with concurrent.futures.ThreadPoolExecutor(thread_count) as executor:
        futures = [executor.submit(repeat_function) for _ in range(thread_count)]
        try:
            yield
        finally:
            is_stopped.set()
    for future in futures:
        future.result()


def run_on_guest_mount(directory, script, files=None):
    """Runs `script` on Debian's kernel, with a new tree mounted on /mnt. `files` is as for Guest."""
    program = shutil.copy(BINARY, directory / "fhv")
    subprocess.run(["strip", program], check=True)
    libraries = [word for word in subprocess.check_output(["ldd", program], text=True).split() if word.startswith("/")]
    files = {"/bin/fhv": program, **{library: library for library in libraries}, **(files or {})}
    with Guest(directory, GUEST_MOUNT_SCRIPT + script, modules=["fuse"], files=files) as guest:
        guest.wait_for_success()


def map_beyond_end(descriptor, size, is_writable):
    """Returns a view of a shared mapping, which may exceed the file. unmap_view removes it."""
    LIBC.mmap.restype = ctypes.c_void_p
    protection = mmap.PROT_READ | (mmap.PROT_WRITE if is_writable else 0)
    address = LIBC.mmap(None, ctypes.c_size_t(size), protection, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
    assert address != ctypes.c_void_p(-1).value, os.strerror(ctypes.get_errno())
    return memoryview((ctypes.c_char * size).from_address(address)).cast("B")


def unmap_view(view):
    assert LIBC.munmap(view.obj, ctypes.c_size_t(len(view))) == 0


def call_fallocate(descriptor, mode, offset, length):
    """Unlike Python's own calls, it does not retry after EINTR."""
    if LIBC.fallocate(descriptor, mode, ctypes.c_long(offset), ctypes.c_long(length)) != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
