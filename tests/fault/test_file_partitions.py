"""Writes whose replies are lost for longer than a mount waits for a failover, and whose callers cannot be told so."""

import concurrent.futures
import os
import signal
import subprocess
import sys
import time

import pytest

from fault_suite.machines import CLIENTS, Machines
from harness import wait_until
from harness.files import RETRY_OPTIONS
from harness.mounts import needs_shared_mappings

pytestmark = pytest.mark.root

MIB = 1 << 20
OUTAGE_SECONDS = 10  # A mount without a retry timeout gives a request up after about 7 s.
MAPPING_PROGRAM = """
import mmap, sys
file = open(sys.argv[1], "r+b", 0)
mapping = mmap.mmap(file.fileno(), 0)
mapping[:] = b"A"
print(flush=True)
input()
mapping.flush()
"""


def test_large_append_reports_every_part_that_ran(create_cluster):
    cluster = create_cluster(3)
    cluster.create_volume("tree", kind="file", owner="n0", mirror="n1")
    cluster.run("volume", "limit", "tree", "--bandwidth", "8M")
    writer, reader = cluster.mount("tree") / "log", cluster.mount("tree", *RETRY_OPTIONS) / "log"
    with writer.open("ab", 0) as file, concurrent.futures.ThreadPoolExecutor(1) as executor:
        count = executor.submit(file.write, data := os.urandom(32 * MIB))
        wait_until(lambda: reader.stat().st_size > MIB, "the second part of the append", interval=0.01)
        for node in ("n2", "n1"):  # The owner logs the next part, and can neither commit it nor fail over.
            cluster.pause(node)
        time.sleep(OUTAGE_SECONDS)
        for node in ("n1", "n2"):
            cluster.resume(node)
    cluster.wait_until_healthy("tree")
    assert reader.stat().st_size == count.result()
    assert reader.read_bytes() == data[:count.result()]


@needs_shared_mappings
def test_writeback_whose_reply_is_lost_runs_once(create_cluster):
    cluster = create_cluster(None)
    machines = Machines(cluster, 3)
    cluster.create_volume("tree", kind="file")
    mount, other = cluster.start_mount("tree"), cluster.mount("tree", *RETRY_OPTIONS) / "file"
    other.write_bytes(b"0")
    with subprocess.Popen([sys.executable, "-c", MAPPING_PROGRAM, mount.path / "file"], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, bufsize=0) as program:
        program.stdout.readline()
        machines.drop_packets(machines.names, [CLIENTS])
        program.stdin.write(b"\n")
        time.sleep(OUTAGE_SECONDS)
        mount.process.send_signal(signal.SIGSTOP)
        try:
            machines.heal()
            with other.open("r+b", 0) as file:
                assert file.read() == b"A"
                os.pwrite(file.fileno(), b"B", 0)
        finally:
            mount.process.send_signal(signal.SIGCONT)
    assert program.returncode == 0
    assert other.read_bytes() == b"B"
