"""System calls that the kernel serves from its page cache or its copy of the file size, on two mounts of one tree."""

import concurrent.futures
import contextlib
import ctypes
import mmap
import os
import shutil
import signal
import struct
import subprocess

import pytest

from harness.environment import read_process_state, wait_until
from harness.files import LIBC, RETRY_OPTIONS, create_tree
from harness.mounts import KERNEL_VERSION, needs_shared_mappings, needs_system_call_numbers, run_on_guest_mount

pytestmark = pytest.mark.root

PAGE_SIZE = mmap.PAGESIZE
MIB = 1 << 20
RWF_NOAPPEND = 0x20
COHERENCE_PROGRAM = """
#include <assert.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

int main(void) {
  const int descriptor = open("/mnt/file", O_RDWR);
  const volatile char* mapping = mmap(NULL, 1, PROT_READ, MAP_PRIVATE, descriptor, 0);
  assert(*mapping == 'o');
  assert(write(descriptor, "new", 3) == 3 && *mapping == 'n');

  const int other = open("/tmp/other/file", O_RDWR);
  assert(write(other, "longer", 6) == 6 && *mapping == 'l');
  assert(fcntl(descriptor, F_SETFL, O_APPEND) == 0);
  assert(write(descriptor, "a", 1) == 1 && lseek(descriptor, 0, SEEK_CUR) == 7);
  assert(ftruncate(other, 2) == 0);
  assert(write(descriptor, "a", 1) == 1 && lseek(descriptor, 0, SEEK_CUR) == 3);

  char path[16];
  assert(chdir("/mnt/old") == 0 && rename("/tmp/other/old", "/tmp/other/new") == 0);
  assert(strcmp(getcwd(path, sizeof path), "/mnt/new") == 0);
}
"""
COHERENCE_SCRIPT = """
mkdir /tmp/other /mnt/old
/bin/fhv mount tree /tmp/other --retry-timeout 60s &
until grep -q ' /tmp/other ' /proc/mounts; do kill -0 $!; sleep 1; done
echo old > /mnt/file
/bin/check_coherence
"""
PUNCH_HOLE_MODE = 3
IO_SETUP, IO_DESTROY, IO_SUBMIT, IOCB_CMD_PWRITE = 206, 207, 209, 1
WRITTEN_BYTE = ctypes.create_string_buffer(b"w")


@pytest.fixture
def open_on_both_mounts(shared_cluster):
    """A function that creates a file with `content`, and returns a descriptor of it from each mount."""
    name = create_tree(shared_cluster)
    mounts = [shared_cluster.mount(name, *RETRY_OPTIONS) for _ in range(2)]
    with contextlib.ExitStack() as stack:

        def open_file(content, file_name="file"):
            (mounts[0] / file_name).write_bytes(content)
            return [stack.enter_context((mount / file_name).open("r+b", 0)).fileno() for mount in mounts]

        yield open_file


def read_file(descriptor):
    return os.pread(descriptor, os.fstat(descriptor).st_size, 0)


@pytest.mark.parametrize("call", ["sendfile", "splice", "copy_file_range"])
def test_kernel_copy_never_returns_overwritten_data(open_on_both_mounts, call):
    source, writer = open_on_both_mounts(bytes(10_000))
    target, _ = open_on_both_mounts(b"", "target")

    def copy_source():
        if call == "copy_file_range":
            return os.pread(target, os.copy_file_range(source, target, 10_000, 0, 0), 0)
        read_end, write_end = os.pipe()
        with open(read_end, "rb", 0) as pipe, open(write_end, "wb"):
            return pipe.read(os.sendfile(write_end, source, 0, 10_000) if call == "sendfile"
                             else os.splice(source, write_end, 10_000, 0))

    for _ in range(5):
        os.pwrite(writer, data := os.urandom(10_000), 0)
        assert copy_source() == data


def test_sendfile_and_copy_tools_work_with_and_without_a_cache(shared_cluster, tmp_path):
    name = create_tree(shared_cluster)
    default, cached = (shared_cluster.mount(name, *options) / "file" for options in ([], ["--cache-timeout", "1s"]))
    default.write_bytes(data := os.urandom(MIB))
    for path, flags in ((default, 0), (default, os.O_DIRECT), (cached, 0)):
        with open(os.open(path, flags), "rb") as source, (tmp_path / "sent").open("wb") as target:
            assert os.sendfile(target.fileno(), source.fileno(), 0, MIB) == MIB
        assert (tmp_path / "sent").read_bytes() == data
    shutil.copyfile(default, tmp_path / "shutil")
    subprocess.run(["cp", default, cached.with_name("copy")], check=True)
    assert (tmp_path / "shutil").read_bytes() == default.with_name("copy").read_bytes() == data


def test_copy_file_range_copies_large_ranges_and_ends_at_a_new_size(open_on_both_mounts):
    source, other = open_on_both_mounts(data := os.urandom(9 * MIB + 5))
    target, reader = open_on_both_mounts(b"", "target")
    assert os.copy_file_range(source, target, 100 * MIB, 3, 1) == len(data) - 3
    assert read_file(reader) == b"\0" + data[3:]
    os.ftruncate(other, 10)
    assert os.copy_file_range(source, target, MIB, 0, 0) == 10


def test_appends_with_rwf_append_from_two_mounts_are_all_kept(open_on_both_mounts):
    descriptors = open_on_both_mounts(b"")
    records = [b"%d\n" % index for index in range(100)]
    for index, record in enumerate(records):
        assert os.pwritev(descriptors[index % 2], [record], 0, os.RWF_APPEND) == len(record)
    assert read_file(descriptors[0]) == b"".join(records)
    os.pwritev(descriptors[0], [b"x"], 0, os.RWF_DSYNC)
    assert read_file(descriptors[1]) == b"x" + b"".join(records)[1:]


def test_concurrent_rwf_appends_are_all_kept_while_the_size_is_polled(open_on_both_mounts):
    descriptors = open_on_both_mounts(b"")

    def append_records(writer):
        for index in range(100):
            os.pwritev(descriptors[writer % 2], [b"%d-%d\n" % (writer, index)], -1, os.RWF_APPEND)
            os.fstat(descriptors[writer % 2])

    with concurrent.futures.ThreadPoolExecutor(6) as executor:
        list(executor.map(append_records, range(6)))
    expected = [b"%d-%d" % (writer, index) for writer in range(6) for index in range(100)]
    assert sorted(read_file(descriptors[0]).split()) == sorted(expected)


@pytest.mark.parametrize("truncater", [0, 1])
def test_rwf_append_after_a_truncation_is_kept(open_on_both_mounts, truncater):
    descriptors = open_on_both_mounts(b"")
    os.pwrite(descriptors[0], bytes(100), 0)
    os.ftruncate(descriptors[truncater], 1)
    os.fstat(descriptors[0])
    os.pwrite(descriptors[1], b"other", 1)
    os.pwritev(descriptors[0], [b"last"], 0, os.RWF_APPEND)
    assert read_file(descriptors[1]) == b"\0otherlast"


def create_io_context():
    context = ctypes.c_ulong()
    assert LIBC.syscall(IO_SETUP, 256, ctypes.byref(context)) == 0
    return context


def submit_write(context, descriptor, offset):
    """Starts an asynchronous write of WRITTEN_BYTE."""
    block = ctypes.create_string_buffer(
        struct.pack("16xHhIQQq16x", IOCB_CMD_PWRITE, 0, descriptor, ctypes.addressof(WRITTEN_BYTE), 1, offset))
    assert LIBC.syscall(IO_SUBMIT, context, 1, (ctypes.c_void_p * 1)(ctypes.addressof(block))) == 1


@needs_system_call_numbers
def test_asynchronous_overwrite_is_not_taken_for_the_append_that_follows_it(open_on_both_mounts):
    writer, reader = open_on_both_mounts(bytes(1))
    context = create_io_context()
    with open(os.open(f"/proc/self/fd/{writer}", os.O_WRONLY | os.O_DIRECT), "wb", 0) as file:
        for size in range(1, 101):
            os.pwrite(reader, b"o", 3 * size - 2)
            os.pwrite(reader, b"?", 3 * size - 1)
            os.fstat(writer)
            submit_write(context, file.fileno(), 3 * size - 1)
            os.pwritev(file.fileno(), [b"a"], 0, os.RWF_APPEND)
        assert LIBC.syscall(IO_DESTROY, context) == 0  # Waits for the writes.
    assert read_file(reader) == b"\0" + b"owa" * 100


@needs_system_call_numbers
def test_mount_answers_the_asynchronous_write_of_a_process_in_execve(shared_cluster):
    """execve waits for the write, and holds the lock that a read of /proc/PID/syscall takes."""
    mount = shared_cluster.start_mount(create_tree(shared_cluster))
    (path := mount.path / "file").write_bytes(b"old")

    def stop_mount_and_submit():
        descriptor = os.open(path, os.O_WRONLY | os.O_DIRECT)
        os.kill(mount.process.pid, signal.SIGSTOP)
        submit_write(create_io_context(), descriptor, 0)

    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        program = executor.submit(subprocess.run, "true", preexec_fn=stop_mount_and_submit, close_fds=False)
        wait_until(lambda: read_process_state(mount.process.pid) == "T", "the mount to stop")
        concurrent.futures.wait([program], timeout=0.5)
        mount.process.send_signal(signal.SIGCONT)
        try:
            program.result(timeout=30)
        except TimeoutError:
            mount.kill()
            raise
    assert path.read_bytes() == b"wld"


@pytest.mark.skipif(KERNEL_VERSION < (6, 9), reason="RWF_NOAPPEND needs Linux 6.9")
def test_rwf_noappend_overrides_o_append(open_on_both_mounts):
    writer, reader = open_on_both_mounts(b"abc")
    with open(f"/proc/self/fd/{writer}", "ab", 0) as file:
        os.pwritev(file.fileno(), [b"X"], 1, RWF_NOAPPEND)
    assert read_file(reader) == b"aXc"


@needs_shared_mappings
@pytest.mark.parametrize("appender", [0, 1])
def test_writeback_keeps_bytes_that_were_appended_to_its_page(open_on_both_mounts, appender):
    descriptors = open_on_both_mounts(b"0123456789")
    with mmap.mmap(descriptors[0], 0) as mapping, open(f"/proc/self/fd/{descriptors[appender]}", "ab", 0) as file:
        mapping[:3] = b"abc"
        file.write(b"appended")
        os.fstat(descriptors[0])
        mapping.flush()
    assert read_file(descriptors[1]) == b"abc3456789appended"


@needs_shared_mappings
def test_writeback_does_not_undo_a_truncation(open_on_both_mounts):
    mapper, other = open_on_both_mounts(b"0123456789")
    with mmap.mmap(mapper, 0) as mapping:
        mapping[1] = mapping[8] = ord("x")
        os.ftruncate(other, 4)
        mapping.flush()
    assert read_file(other) == b"0x23"


@needs_shared_mappings
def test_store_into_a_punched_page_is_written(open_on_both_mounts):
    """The kernel zeroes the cached bytes, so storing their old value is a change."""
    mapper, other = open_on_both_mounts(b"0123456789")
    with mmap.mmap(mapper, 0) as mapping:
        assert mapping[2:4] == b"23"
        assert LIBC.fallocate(mapper, PUNCH_HOLE_MODE, 2, 2) == 0
        mapping[2:3] = b"2"
        os.pwrite(other, b"x", 3)
        mapping.flush()
    assert read_file(other) == b"012x456789"


@needs_shared_mappings
@pytest.mark.parametrize("stride", [2, PAGE_SIZE // 2])
def test_two_mounts_store_into_the_same_pages(open_on_both_mounts, stride):
    size = 16 * PAGE_SIZE
    descriptors = open_on_both_mounts(bytes(size))
    with mmap.mmap(descriptors[0], size) as first, mmap.mmap(descriptors[1], size) as second:
        for value in range(1, 31):
            for index, mapping in enumerate((first, second)):
                os.fstat(descriptors[index])
                mapping[index::stride] = bytes([value]) * (size // stride)
            first.flush()
            second.flush()
            assert read_file(descriptors[0]) == (bytes([value] * 2) + bytes(stride - 2)) * (size // stride)


@needs_shared_mappings
@pytest.mark.parametrize("stride", [2, PAGE_SIZE // 2])
def test_concurrent_writebacks_of_two_mounts_keep_each_others_bytes(open_on_both_mounts, stride):
    size = 16 * PAGE_SIZE
    descriptors = open_on_both_mounts(bytes(size))

    def store_bytes(index, values):
        for value in values:
            mappings[index][index::stride] = bytes([value]) * (size // stride)
            os.fsync(descriptors[index])
            assert set(os.pread(descriptors[index], size, 0)[index::stride]) == {value}

    with mmap.mmap(descriptors[0], size) as first, mmap.mmap(descriptors[1], size) as second:
        mappings = first, second
        assert first[:] == second[:]
        for index in range(2):
            store_bytes(index, [1])
        with concurrent.futures.ThreadPoolExecutor(2) as executor:
            list(executor.map(store_bytes, range(2), [range(2, 31)] * 2))
    assert read_file(descriptors[0]) == (b"\36\36" + bytes(stride - 2)) * (size // stride)


@needs_shared_mappings
def test_dense_writeback_ends_while_another_mount_appends_continuously(open_on_both_mounts):
    mapper, other = open_on_both_mounts(bytes(PAGE_SIZE + 1))
    is_running = True

    def append_bytes():
        with open(f"/proc/self/fd/{other}", "ab", 0) as file:
            return sum(iter(lambda: is_running and file.write(b"a"), False))

    with mmap.mmap(mapper, 0) as mapping, concurrent.futures.ThreadPoolExecutor(4) as executor:
        assert mapping[-1] == 0
        os.pwrite(other, b"a", PAGE_SIZE + 1)
        counts = [executor.submit(append_bytes) for _ in range(4)]
        try:
            for value in range(1, 4):
                mapping[::2] = bytes([value]) * (PAGE_SIZE // 2 + 1)
                mapping.flush()
        finally:
            is_running = False
    assert read_file(other) == b"\3\0" * (PAGE_SIZE // 2) + b"\3a" + b"a" * sum(count.result() for count in counts)


def test_pages_sizes_and_paths_follow_changes_on_debian_kernel(tmp_path):
    program = tmp_path / "check_coherence"
    subprocess.run(["cc", "-static", "-o", program, "-xc", "-"], input=COHERENCE_PROGRAM, text=True, check=True)
    run_on_guest_mount(tmp_path, COHERENCE_SCRIPT, {"/bin/check_coherence": program})
