"""Changes to a file tree while its nodes are killed, frozen and replaced. Each outcome is checked on another mount."""

import concurrent.futures
import contextlib
import errno
import mmap
import os
import random
import threading

import pytest

from fault_suite.tree_tenant import HAS_SHARED_MAPPINGS
from harness import wait_until
from harness.files import RETRY_OPTIONS, create_tree, move_owner

pytestmark = pytest.mark.root


def run_retrying_client(first, second, counts, index, is_stopped):
    """A lost change or a stale read fails an assertion, and a change that runs twice raises an OSError."""
    while not is_stopped.is_set():
        name = f"{index}-{counts[index]}"
        data = random.Random(name).randbytes(counts[index] * 997 % 20_000)
        with (first / f"{name}.new").open("xb") as file:
            file.write(data)
        os.link(second / f"{name}.new", second / f"{name}.link")
        os.rename(first / f"{name}.new", first / name)
        os.unlink(second / f"{name}.link")
        assert (second / name).read_bytes() == data and (first / name).stat().st_nlink == 1
        counts[index] += 1


def append_without_retries(descriptor, is_stopped):
    """Returns the errno value of each append, or 0."""
    outcomes = []
    while not is_stopped.is_set():
        try:
            os.write(descriptor, b"%d\n" % len(outcomes))
            outcomes.append(0)
        except OSError as error:
            outcomes.append(error.errno)
    return outcomes


def inject_fault(cluster, name, fault, wait_for_progress):
    action, _, role = fault.partition(" ")
    volume = cluster.wait_until_healthy(name)
    if action == "move":
        move_owner(cluster, name)
    elif action == "restart":
        for node in (volume["owner"], volume["mirror"]):
            cluster.restart(node)
    else:
        (cluster.kill if action == "kill" else cluster.pause)(volume[role])
        wait_for_progress()
        (cluster.start if action == "kill" else cluster.resume)(volume[role])
    wait_for_progress()


@pytest.mark.parametrize("seed", [1, *(pytest.param(seed, marks=pytest.mark.large) for seed in range(2, 10))])
def test_changes_take_effect_once_and_refused_changes_never(cluster, seed):
    name = create_tree(cluster)
    mounts = [cluster.mount(name, *RETRY_OPTIONS) for _ in range(2)]
    descriptor = os.open(cluster.mount(name) / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    faults = ["move", "move", "restart", "kill owner", "kill mirror", "freeze owner", "freeze mirror"]
    random.Random(seed).shuffle(faults)
    counts = [0] * 4
    is_stopped = threading.Event()

    def wait_for_progress():
        start_counts = list(counts)
        wait_until(lambda: any(client.done() and client.result() for client in clients)
                   or all(count > start + 1 for count, start in zip(counts, start_counts)), "every client to progress")

    with concurrent.futures.ThreadPoolExecutor(len(counts) + 1) as executor:
        appender = executor.submit(append_without_retries, descriptor, is_stopped)
        clients = [executor.submit(run_retrying_client, mounts[index % 2], mounts[1 - index % 2], counts, index,
                                   is_stopped) for index in range(len(counts))]
        try:
            for fault in faults:
                inject_fault(cluster, name, fault, wait_for_progress)
        finally:
            is_stopped.set()
    os.close(descriptor)
    for client in clients:
        client.result()

    expected_names = [f"{index}-{number}" for index, count in enumerate(counts) for number in range(count)]
    assert sorted(os.listdir(mounts[0])) == sorted(["log", *expected_names])
    outcomes = appender.result()
    assert 0 in outcomes and set(outcomes) <= {0, errno.EAGAIN, errno.EIO}
    logged = [int(line) for line in (mounts[0] / "log").read_text().split()]
    assert logged == sorted(set(logged))
    assert [index for index in logged if outcomes[index] != errno.EIO] == [
        index for index, outcome in enumerate(outcomes) if outcome == 0]
    cluster.wait_until_healthy(name)
    cluster.run("verify", name)


@pytest.mark.skipif(not HAS_SHARED_MAPPINGS, reason="shared mappings need Linux 6.6")
def test_msync_fails_if_the_mount_died_with_dirty_pages(cluster):
    """The first msync lets the kernel learn whether the mount wants FUSE_FSYNC requests."""
    cluster.create_volume("tree", kind="file")
    mount = cluster.start_mount("tree")
    (mount.path / "file").write_bytes(b"old")
    descriptor = os.open(mount.path / "file", os.O_RDWR)
    mapping = mmap.mmap(descriptor, 3)
    mapping.flush()
    mapping[:] = b"new"
    mount.process.kill()
    mount.process.wait()
    with pytest.raises(OSError):
        mapping.flush()
    mapping.close()
    with contextlib.suppress(OSError):
        os.close(descriptor)
