"""Writes that the kernel splits, rolls back or positions by its own copy of the file's size."""

import ctypes
import errno
import fcntl
import mmap
import os
import shutil
import subprocess

import pytest

from harness.asynchronous_io import IOCB_CMD_PWRITE, submit_operation, write_with_io_submit, write_with_io_uring
from harness.files import LIBC, create_tree
from harness.mounts import (expect_errno, mount_in_pid_namespace, needs_system_call_numbers, open_on_mounts,
                            repeat_in_threads)

pytestmark = [pytest.mark.root, needs_system_call_numbers]

MIB = 1 << 20
ASYNCHRONOUS_WRITES = pytest.mark.parametrize("write_data", [write_with_io_submit, write_with_io_uring])
# pwritev2(1, {"aaaa"}, 1, 0, RWF_APPEND), then exit with the result minus 4.
I386_PROGRAM = """
.globl _start
_start: mov $379, %eax; mov $1, %ebx; mov $vector, %ecx; mov $1, %edx; xor %esi, %esi; xor %edi, %edi; mov $16, %ebp
        int $0x80
        lea -4(%eax), %ebx; mov $1, %eax
        int $0x80
.data
vector: .long record, 4
record: .ascii "aaaa"
"""


@pytest.fixture
def descriptors(mounts):
    with open_on_mounts(mounts) as result:
        yield result


@pytest.fixture(params=["inspectable", "uninspectable"])
def small_tree_descriptors(request, shared_cluster):
    """One file of a tree with a quota of 3 MiB. The parameter says whether the first mount can inspect its callers."""
    name = create_tree(shared_cluster, size="3M")
    with mount_in_pid_namespace(shared_cluster, name) as contained:
        paths = [shared_cluster.mount(name), contained]
        with open_on_mounts(paths if request.param == "inspectable" else paths[::-1]) as result:
            yield result


@ASYNCHRONOUS_WRITES
def test_failed_asynchronous_write_keeps_another_mounts_data(small_tree_descriptors, write_data):
    writer, other = small_tree_descriptors
    assert os.write(other, data := os.urandom(5 * MIB // 2)) == len(data)
    assert write_data(writer, bytes(MIB), 10 * MIB) == -errno.EDQUOT
    assert os.pread(other, 4 * MIB, 0) == data
    os.ftruncate(writer, 0)  # The same request as the kernel's rollback.
    assert os.fstat(other).st_size == 0


def test_asynchronous_write_that_fails_without_a_request_keeps_another_mounts_data(small_tree_descriptors):
    writer, other = small_tree_descriptors
    os.write(other, b"kept")
    assert submit_operation(IOCB_CMD_PWRITE, writer, address=8, size=1, offset=100) == -errno.EFAULT
    assert os.pread(other, 10, 0) == b"kept"


def test_failed_asynchronous_write_after_a_capability_query_keeps_another_mounts_data(descriptors):
    writer, other = descriptors
    with expect_errno(errno.EOPNOTSUPP):
        os.getxattr(writer, "security.capability")
    os.write(other, b"kept")
    assert submit_operation(IOCB_CMD_PWRITE, writer, address=8, size=1, offset=100) == -errno.EFAULT
    assert os.pread(other, 10, 0) == b"kept"


def test_rollback_of_any_caller_after_a_capability_query_keeps_another_mounts_data(small_tree_descriptors):
    writer, other = small_tree_descriptors
    with expect_errno(errno.EOPNOTSUPP):
        os.getxattr(writer, "security.capability")
    os.write(other, b"kept")
    assert submit_operation(IOCB_CMD_PWRITE, writer, address=8, size=1, offset=100) == -errno.EFAULT
    assert os.pread(other, 10, 0) == b"kept"


def test_uninspectable_truncation_removes_another_mounts_append(shared_cluster):
    name = create_tree(shared_cluster)
    with mount_in_pid_namespace(shared_cluster, name) as contained:
        with open_on_mounts([contained, shared_cluster.mount(name)], b"first") as (truncator, other):
            assert LIBC.ftruncate(truncator, ctypes.c_long(5)) == 0
            os.pwrite(other, b"later", 5)
            assert LIBC.ftruncate(truncator, ctypes.c_long(5)) == 0
            assert os.pread(other, 100, 0) == b"first"


@ASYNCHRONOUS_WRITES
def test_asynchronous_write_reports_the_parts_before_a_refusal(small_tree_descriptors, write_data):
    writer, other = small_tree_descriptors
    os.ftruncate(writer, 8 * MIB)
    count = write_data(writer, b"x" * 8 * MIB)
    assert 0 < count < 3 * MIB
    assert os.pread(other, 8 * MIB, 0) == b"x" * count + bytes(8 * MIB - count)


def test_large_asynchronous_append_keeps_its_order(descriptors):
    writer, other = descriptors
    fcntl.fcntl(writer, fcntl.F_SETFL, os.O_APPEND)
    data = os.urandom(4 * MIB)
    for _ in range(30):
        os.ftruncate(writer, 0)
        assert write_with_io_uring(writer, data) == len(data)
        assert os.pread(other, 5 * MIB, 0) == data


def test_rwf_appends_of_any_caller_are_all_kept(small_tree_descriptors):
    records = [b"%d\n" % index for index in range(50)]
    for index, record in enumerate(records):
        os.pwritev(small_tree_descriptors[index % 2], [record], 0, os.RWF_APPEND)  # Python repeats it after EINTR.
    assert os.pread(small_tree_descriptors[0], MIB, 0) == b"".join(records)


def test_asynchronous_writes_of_one_mount_are_never_refused(mounts):
    (path := mounts[0] / "file").touch()
    for block_count in range(1, 8):
        with path.open("r+b", 0) as file:
            for index in [*range(block_count), *range(block_count)]:
                assert write_with_io_uring(file.fileno(), bytes(100), 100 * index) == 100
                path.stat()


def test_rwf_append_of_a_32_bit_program_appends(descriptors, tmp_path):
    (tmp_path / "append.s").write_text(I386_PROGRAM)
    subprocess.run(["gcc", "-m32", "-nostdlib", "-static", "-o", "append", "append.s"], cwd=tmp_path, check=True)
    os.write(descriptors[1], b"bbbbbbbb")
    try:
        subprocess.run([tmp_path / "append"], stdout=descriptors[0], check=True)
    except OSError as error:
        assert error.errno == errno.ENOEXEC
        pytest.skip("the kernel runs no 32-bit programs")
    assert os.pread(descriptors[1], 100, 0) == b"bbbbbbbbaaaa"


def test_seek_end_is_current_beside_asynchronous_overwrites(descriptors):
    seeker, appender = descriptors
    os.write(appender, bytes(100))
    os.fstat(seeker)

    def overwrite_header():
        assert write_with_io_uring(seeker, b"header", 1) == 6

    with repeat_in_threads(overwrite_header, 4):
        for size in range(101, 400):
            os.write(appender, b"x")
            assert os.lseek(seeker, 0, os.SEEK_END) == size


def test_seek_end_follows_a_truncation_beside_reads(descriptors):
    seeker, truncator = descriptors
    with repeat_in_threads(lambda: os.pread(seeker, 100, 0), 3):
        for _ in range(500):
            os.pwrite(truncator, bytes(100), 0)
            os.ftruncate(truncator, 0)
            assert os.lseek(seeker, 0, os.SEEK_END) == 0


def test_seek_end_follows_a_truncation_to_above_the_size_at_open(descriptors):
    seeker, truncator = descriptors
    for size in (100, 200):
        os.ftruncate(truncator, size)
        assert os.fstat(seeker).st_size == size
    os.ftruncate(truncator, 150)
    assert os.lseek(seeker, 0, os.SEEK_END) == 150


def test_split_writev_is_written_from_its_requests_alone(mounts):
    """The call overwrites its own source file. Each part must have the bytes that the kernel has sent for it."""
    with open_on_mounts(mounts, b"a" * mmap.PAGESIZE) as (writer, other):
        with mmap.mmap(writer, 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping:
            assert os.pwritev(writer, [b"b"] * 256 + [mapping], 0) == 256 + mmap.PAGESIZE
        assert os.pread(other, MIB, 0) == b"b" * 512 + b"a" * (mmap.PAGESIZE - 256)


def test_failed_open_does_not_truncate_a_running_executable(mounts):
    program = shutil.copy(shutil.which("sleep"), mounts[0] / "sleep")
    content = program.read_bytes()
    with subprocess.Popen([program, "60"]) as process:
        try:
            with expect_errno(errno.ETXTBSY):
                os.open(program, os.O_RDONLY | os.O_TRUNC)
        finally:
            process.kill()
    assert (mounts[1] / "sleep").read_bytes() == content


def test_every_chmod_is_a_change(mounts):
    """A chmod that was answered with a read would not fence an earlier one that is still in the network."""
    with (mounts[0] / "file").open("wb") as file:
        change_times = set()
        for _ in range(20):
            os.fchmod(file.fileno(), 0o600)
            change_times.add(os.fstat(file.fileno()).st_ctime_ns)
    assert len(change_times) == 20
