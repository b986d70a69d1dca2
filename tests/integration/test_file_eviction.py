"""A mount that answers no recall delays other clients until its session ends, and overwrites none of their changes."""

import contextlib
import errno
import mmap
import os
import signal
import subprocess
import sys

import pytest

from harness import wait_until
from harness.files import RETRY_OPTIONS, create_tree, cut_off_mount, send_verb
from harness.mounts import expect_errno, needs_shared_mappings, open_on_mounts, read_with_sendfile, start_process
from harness.nfs_client import FILE_SYNC, OK, WRITE, NfsClient

pytestmark = pytest.mark.root


@contextlib.contextmanager
def freeze_mount(mount):
    mount.process.send_signal(signal.SIGSTOP)
    try:
        os.waitpid(mount.process.pid, os.WUNTRACED)
        yield
    finally:
        mount.process.send_signal(signal.SIGCONT)


@needs_shared_mappings
def test_evicted_mount_fails_its_writeback_and_recovers(shared_cluster):
    name = create_tree(shared_cluster)
    frozen = shared_cluster.start_mount(name, "--session-timeout", "3s", *RETRY_OPTIONS)
    with open_on_mounts([frozen.path, shared_cluster.mount(name)], b"old") as (mapper, other):
        with mmap.mmap(mapper, 0) as mapping:
            mapping[:1] = b"X"
            with freeze_mount(frozen):
                os.pwrite(other, b"newer", 0)
            with expect_errno(errno.EIO):
                mapping.flush()
            assert os.pread(other, 10, 0) == b"newer"
            assert (os.fstat(mapper).st_size, mapping[:]) == (5, b"new")
            mapping[:1] = b"f"
            os.pwrite(other, b"R", 4)
            assert os.pread(other, 10, 0) == b"feweR"
            mapping.flush()


@needs_shared_mappings
def test_evicted_mount_keeps_its_stores_to_an_unchanged_file(shared_cluster):
    name, size = create_tree(shared_cluster), 3 * mmap.PAGESIZE
    frozen = shared_cluster.start_mount(name, "--session-timeout", "3s", *RETRY_OPTIONS)
    with open_on_mounts([frozen.path, shared_cluster.mount(name)], bytes(size)) as (mapper, other):
        with mmap.mmap(mapper, 0) as mapping:
            mapping[:] = b"a" * size
            mapping.flush()
            mapping[:] = b"b" * size
            with freeze_mount(frozen):
                assert len(read_with_sendfile(other)) == size
            mapping.flush()
            assert read_with_sendfile(other) == b"b" * size


@needs_shared_mappings
def test_evicted_mount_keeps_its_stores_after_another_mounts_changes_of_attributes(shared_cluster):
    name = create_tree(shared_cluster)
    frozen = shared_cluster.start_mount(name, "--session-timeout", "3s", *RETRY_OPTIONS)
    other_path = shared_cluster.mount(name)
    with open_on_mounts([frozen.path, other_path], b"old") as (mapper, other), mmap.mmap(mapper, 0) as mapping:
        mapping[:] = b"new"
        with freeze_mount(frozen):
            os.fchmod(other, 0o600)
            os.utime(other)
            os.setxattr(other, "user.name", b"value")
            os.rename(other_path / "file", other_path / "renamed")
        mapping.flush()
        assert os.pread(other, 10, 0) == b"new"


@needs_shared_mappings
def test_evicted_mount_keeps_its_stores_after_its_own_unanswered_append(shared_cluster):
    """Other processes open the file, since each new program would close this one's descriptors on a frozen mount."""
    name, size = create_tree(shared_cluster), 2 * mmap.PAGESIZE
    frozen = shared_cluster.start_mount(name, "--session-timeout", "3s", *RETRY_OPTIONS)
    reader = shared_cluster.start_mount(name, "--session-timeout", "5m")
    (path := shared_cluster.mount(name) / "file").write_bytes(bytes(size))
    step = mmap.mmap(-1, 1)

    def keep_file_open():
        os.open(reader.path / "file", os.O_RDONLY)
        step[0] = 1
        wait_until(lambda: step[0] == 3, "the end of the test", timeout=600)

    def store_and_append():
        wait_until(lambda: step[0] == 2, "the pause of the reader's mount")
        descriptor = os.open(frozen.path / "file", os.O_RDWR)
        with mmap.mmap(descriptor, size) as mapping:
            mapping[:3] = b"new"
            assert os.pwritev(descriptor, [b"end"], 0, os.RWF_APPEND) == 3
            mapping.flush()

    process_ids = [start_process(keep_file_open), start_process(store_and_append)]
    try:
        wait_until(lambda: step[0] == 1, "the open")
        with freeze_mount(reader):  # The reply to the append waits for its acknowledgement.
            step[0] = 2
            wait_until(lambda: path.stat().st_size > size, "the effect of the append")
            cut_off_mount(frozen)
        with path.open("rb", 0) as file:
            assert len(read_with_sendfile(file.fileno())) == size + 3
    finally:
        frozen.process.send_signal(signal.SIGCONT)
        step[0] = 3
    assert [os.waitpid(process_id, 0)[1] for process_id in process_ids] == [0, 0]
    assert path.read_bytes() == b"new" + bytes(size - 3) + b"end"


def test_nfs_write_evicts_the_only_mount(shared_cluster):
    name = create_tree(shared_cluster)
    frozen = shared_cluster.start_mount(name, "--session-timeout", "3s", *RETRY_OPTIONS)
    client = NfsClient(shared_cluster.start_gateway("nfs"))
    handle = client.create_file(client.mount(name), b"file")
    with open_on_mounts([frozen.path], b"old") as (descriptor,):
        assert read_with_sendfile(descriptor) == b"old"
        with freeze_mount(frozen):
            assert client.call(WRITE, handle, 0, 0, 5, FILE_SYNC, b"newer")[0] == OK
        assert os.fstat(descriptor).st_size == 5
        assert read_with_sendfile(descriptor) == b"newer"
    client.close()


@pytest.mark.parametrize("awaited_step", ["recall", "update"])
def test_append_that_waits_for_a_killed_mount_ends_during_a_detach(shared_cluster, awaited_step):
    """Before a recall the append has no effect and is refused. Before an update it has taken effect."""
    name = create_tree(shared_cluster)
    holder = shared_cluster.start_mount(name, "--session-timeout", "5m")
    path, observed_path = shared_cluster.mount(name) / "file", shared_cluster.mount(name, *RETRY_OPTIONS) / "file"
    held = os.open(holder.path / "file", os.O_CREAT | os.O_WRONLY)
    os.write(held, b"a")
    expected_content = b"a"
    if awaited_step == "update":
        path.write_bytes(b"w")  # Recalls all but the holder's capability for attributes.
        expected_content = b"wb"
    holder.process.kill()
    with contextlib.suppress(OSError):
        os.close(held)
    program = "import os, sys; os.write(os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND), b'b')"
    appender = subprocess.Popen([sys.executable, "-c", program, path], stderr=subprocess.PIPE, text=True)
    wait_until(lambda: observed_path.stat().st_size == len(expected_content), "the effect of the append")
    with pytest.raises(subprocess.TimeoutExpired):
        appender.wait(timeout=0.5)
    send_verb(shared_cluster, "detach", name)
    try:
        _, message = appender.communicate(timeout=30)
    finally:
        send_verb(shared_cluster, "attach", name)
    assert "BlockingIOError" in message if awaited_step == "recall" else appender.returncode == 0
    assert observed_path.read_bytes() == expected_content
