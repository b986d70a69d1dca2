"""A mount that answers no recall delays other clients until its session ends, and overwrites none of their changes."""

import contextlib
import errno
import mmap
import os
import signal

import pytest

from harness.files import RETRY_OPTIONS, create_tree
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
