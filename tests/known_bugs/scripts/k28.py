"""A gateway whose connection attempts time out repeats them at a constant rate, which sustains a congestion.

All packets from the gateway to the nodes are dropped. With --control, none are.
"""

import contextlib
import threading
import time
from pathlib import Path

from fhv_cluster import Cluster, NbdClient, run_main

INTERVAL_SECONDS = 16
INTERVAL_COUNT = 3
SYN_SENT = "02"


def count_connection_attempts():
    """Returns the number of distinct sockets that are in SYN_SENT in two consecutive samples of one interval."""
    inodes, previous_sample, deadline = set(), set(), time.monotonic() + INTERVAL_SECONDS
    while time.monotonic() < deadline:
        rows = map(str.split, Path("/proc/net/tcp").read_text().splitlines())
        sample = {row[9] for row in rows if row[3] == SYN_SENT}
        inodes |= sample & previous_sample
        previous_sample = sample
        time.sleep(0.25)
    return len(inodes)


def repeat_handshakes(gateway):
    while True:
        with contextlib.suppress(OSError):
            return NbdClient(gateway, "disk")
        time.sleep(0.5)


def run_scenario(is_control):
    with Cluster(6) as cluster:
        cluster.run_command("volume", "create", "disk", "--kind", "block", "--size", "1M")
        gateway = cluster.add_gateway("gateway", "--threads", 1, "--retry-timeout", "120s")
        if not is_control:
            cluster.set_partitions([("gateway", name) for name in cluster.node_names])
        threading.Thread(target=repeat_handshakes, args=[gateway], daemon=True).start()
        counts = [count_connection_attempts() for _ in range(INTERVAL_COUNT)]
        print(f"unanswered connection attempts in intervals of {INTERVAL_SECONDS} s: {counts}")
        return counts[-1] > 0.6 * counts[0]


run_main(run_scenario)
