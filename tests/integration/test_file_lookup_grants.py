"""A mount that opens many files stores no capability for each, and its kernel still gets every change."""

import concurrent.futures
import contextlib
import os
import random

import pytest

from harness import wait_until
from harness.files import RETRY_OPTIONS, create_tree, move_owner, read_mount_counter
from harness.gateway import freeze_gateway
from harness.mounts import get_cached_mode_and_size, read_with_sendfile, repeat_in_threads

pytestmark = pytest.mark.root

FILE_COUNT = 400


@pytest.fixture
def tree(shared_cluster):
    return create_tree(shared_cluster)


@pytest.fixture
def writer(shared_cluster, tree):
    path = shared_cluster.mount(tree, *RETRY_OPTIONS)
    for index in range(FILE_COUNT):
        os.mknod(path / str(index))
    return path


@pytest.fixture
def reader(shared_cluster, tree, writer, metrics_address):
    """A mount that opens files continuously."""
    mount = shared_cluster.start_mount(tree, *RETRY_OPTIONS, "--session-timeout", "1h", "--metrics-listen",
                                       metrics_address)
    with repeat_in_threads(lambda: (mount.path / str(random.randrange(FILE_COUNT))).read_bytes(), 4):
        wait_until(lambda: read_mount_counter(metrics_address, "covered_opens") > 0, "an open under a lookup grant")
        yield mount


def test_kernel_has_each_change_during_and_after_the_grant(shared_cluster, tree, writer, reader):
    def change_file(name, descriptor, size, mode):
        with (writer / name).open("r+b", 0) as file:
            file.write(data := os.urandom(size))
            assert get_cached_mode_and_size(descriptor)[1] >= size
            file.truncate()
            os.fchmod(file.fileno(), mode)
        assert get_cached_mode_and_size(descriptor) == (mode, size)
        return data

    with contextlib.ExitStack() as stack:
        descriptors = {}
        for name in (f"changed{index}" for index in range(20)):
            os.mknod(writer / name)
            descriptors[name] = stack.enter_context((reader.path / name).open("rb", 0)).fileno()
            if len(descriptors) % 2 == 0:
                change_file(name, descriptors[name], 5000, 0o640)
        for name, descriptor in descriptors.items():
            data = change_file(name, descriptor, 100, 0o604)
            assert read_with_sendfile(descriptor) == data
        os.mknod(writer / "moved")
        descriptor = stack.enter_context((reader.path / "moved").open("rb", 0)).fileno()
        move_owner(shared_cluster, tree)
        change_file("moved", descriptor, 100, 0o604)


def test_frozen_mount_delays_no_file_that_it_has_not_looked_up(writer, reader):
    with concurrent.futures.ThreadPoolExecutor() as executor, freeze_gateway(reader):
        executor.submit((writer / "other").write_text, "text").result(timeout=60)
    assert (reader.path / "other").read_text() == "text"
