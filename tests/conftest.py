"""Fixtures and markers for every Python test."""

import contextlib
import faulthandler
import functools
import os
import random
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
import xdist.scheduler

pytest.register_assert_rewrite("harness")

from harness import BINARY, REPOSITORY, Cluster  # noqa: E402

PREVIOUS_RELEASE_COMMIT = "b8a1312f"
TEST_TIMEOUT_SECONDS = 900
UNCAPTURED_STDERR = pytest.StashKey[int]()


def pytest_configure(config):
    config.stash[UNCAPTURED_STDERR] = os.dup(2)


def pytest_xdist_auto_num_workers():
    """Each test runs several busy processes, so a worker gets two cores."""
    return max(2, len(os.sched_getaffinity(0)) // 2)


class SmallBatchScheduling(xdist.scheduler.LoadScheduling):
    """The default hands out dozens of consecutive tests, so one worker gets all the slow fault tests of a file."""

    def _send_tests(self, node, num):
        super()._send_tests(node, min(num, 2))


def pytest_xdist_make_scheduler(config, log):
    return SmallBatchScheduling(config, log)


def pytest_runtest_setup(item):
    if item.get_closest_marker("root") and os.geteuid() != 0:
        if os.environ.get("CI") == "true":
            pytest.fail("this test needs root, and CI=true forbids skipping it")
        pytest.skip("needs root")


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_protocol(item):
    """On timeout, prints every thread's stack and exits, which pytest-xdist reports as a failure of the test.

    SIGALRM cannot do this: a worker sometimes runs its tests outside the main thread.
    """
    if not item.get_closest_marker("large"):
        faulthandler.dump_traceback_later(TEST_TIMEOUT_SECONDS, exit=True, file=item.config.stash[UNCAPTURED_STDERR])
    yield
    faulthandler.cancel_dump_traceback_later()


@pytest.fixture(autouse=True)
def seed_random():
    """A failing test's output names the seed, which FHV_TEST_SEED sets."""
    seed = os.environ.get("FHV_TEST_SEED") or os.urandom(4).hex()
    print(f"FHV_TEST_SEED={seed}")
    random.seed(seed)


@contextlib.contextmanager
def manage_clusters(request):
    failure_count = request.session.testsfailed
    with contextlib.ExitStack() as stack:

        def create_cluster(node_count=4, *, binary=None, user=None, **options):
            cluster = Cluster(binary=binary, user=user)
            stack.callback(lambda: cluster.close(keeps_logs=request.session.testsfailed > failure_count))
            if node_count is not None:
                cluster.start_all(node_count, **options)
            return cluster

        yield create_cluster


@pytest.fixture
def create_cluster(request):
    """A function that takes the arguments of Cluster and Cluster.start_all. node_count=None starts nothing."""
    with manage_clusters(request) as create:
        yield create


@pytest.fixture(scope="module")
def create_module_cluster(request):
    """Like create_cluster, for a cluster that the tests of one module share."""
    with manage_clusters(request) as create:
        yield create


@pytest.fixture
def cluster(create_cluster):
    """Four nodes in four racks, with no orchestrator."""
    return create_cluster(4)


@pytest.fixture(scope="session")
def package_file(tmp_path_factory):
    """The path of a Debian package of the binary under test."""
    output_directory = tmp_path_factory.mktemp("package")
    yield subprocess.check_output([REPOSITORY / "packaging/build-package", BINARY, output_directory], text=True).strip()
    shutil.rmtree(output_directory)


@pytest.fixture(scope="session")
def build_release(tmp_path_factory):
    """A function that returns the program of a commit: $FHV_RELEASE_DIRECTORY/fhv-COMMIT, or else a new build."""
    @functools.cache
    def build_commit(commit):
        if directory := os.environ.get("FHV_RELEASE_DIRECTORY"):
            return Path(directory, f"fhv-{commit}").resolve()
        checkout = tmp_path_factory.mktemp("previous")
        subprocess.run(["git", "clone", "--no-checkout", REPOSITORY, checkout], check=True)
        subprocess.run(["git", "-C", checkout, "checkout", "--detach", commit], check=True)
        subprocess.run(["make", "-C", checkout, "build"], check=True, stdout=sys.stderr)
        return checkout / "build/fhv"

    return build_commit


@pytest.fixture(scope="session")
def previous_binary(build_release):
    """$FHV_PREVIOUS_BINARY, or else the program of PREVIOUS_RELEASE_COMMIT."""
    if path := os.environ.get("FHV_PREVIOUS_BINARY"):
        return Path(path).resolve()
    return build_release(PREVIOUS_RELEASE_COMMIT)
