"""A killed FUSE mount must not retain the files that NFS clients remove."""

import pytest

from harness import wait_until
from harness.files import create_tree
from harness.nfs_client import FILE_SYNC, OK, REMOVE, WRITE, NfsClient

pytestmark = pytest.mark.root

DATA = bytes(700_000)


def test_removed_file_is_freed_after_the_only_mount_was_killed(shared_cluster):
    name = create_tree(shared_cluster, size="1M")
    shared_cluster.start_mount(name, "--session-timeout", "4s").kill()
    client = NfsClient(shared_cluster.start_gateway("nfs"))
    root = client.mount(name)
    first, second = (client.create_file(root, file_name) for file_name in (b"first", b"second"))

    def try_write(handle):
        return client.call(WRITE, handle, 0, 0, len(DATA), FILE_SYNC, DATA)[0] == OK

    assert try_write(first) and not try_write(second)
    assert client.call(REMOVE, root, b"first")[0] == OK
    wait_until(lambda: try_write(second), "the removed file to be freed", timeout=30, interval=0.5)
    client.close()
