"""The harness notices a crashed node, and leaves nothing behind when the test process is killed."""

import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from harness import REPOSITORY, Cluster, wait_until
from harness.environment import read_process_state

KILLED_TEST = """
import os, harness
cluster = harness.Cluster()
cluster.start_all(3)
print(cluster.root, cluster.get_pid("n0"), cluster.start_gateway("nbd").process.pid, flush=True)
os.kill(os.getpid(), 9)
"""


def test_crash_of_a_node_fails_the_test():
    cluster = Cluster()
    cluster.start_all(3)
    pid = cluster.send_signal("n1", signal.SIGSEGV)
    wait_until(lambda: read_process_state(pid) in (None, "Z"))
    with pytest.raises(AssertionError, match="^n1: "):
        cluster.close()
    shutil.rmtree(f"{cluster.root}-logs")


def test_killed_test_process_leaves_nothing():
    result = subprocess.run([sys.executable, "-c", KILLED_TEST], cwd=REPOSITORY / "tests", stdout=subprocess.PIPE)
    root, *pids = result.stdout.decode().split()
    wait_until(lambda: all(read_process_state(pid) in (None, "Z") for pid in pids), "the exit of every process")
    assert not Path(root).exists()
