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
from harness.files import RETRY_OPTIONS, create_tree, send_verb
from harness.mounts import expect_errno, needs_shared_mappings, open_on_mounts, read_with_sendfile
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
