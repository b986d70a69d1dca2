"""BAK-2: a clone fails if its owner crashes after its own copy is complete, while other copies are in progress.

The control kills the slow node instead, whose copies are still in progress.
"""

import os
import subprocess
import time

from cluster_helper import MIB, Cluster, HarnessError, run_test

CLONE_NAMES = [f"vm{index}" for index in range(12)]
SLOW_NODE_NAME, FAST_NODE_NAME = "n5", "n2"


def check_clones(scratch_directory, is_control):
    # The names of the nodes' network namespaces then stay within this mount namespace.
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/run"], check=True)
    cluster = Cluster(scratch_directory / "cluster", 6, "--link-rate", "1gbit", "--capacity", "1G")
    gateway = cluster.start_gateway("--retry-timeout", "30s")
    cluster.run_command(
        "volume", "create", "template", "--kind", "block", "--size", "8M", "--owner", "n0", "--mirror", "n1"
    )
    data = os.urandom(8 * MIB)
    gateway.connect_export("template").pwrite(data, 0)
    cluster.run_command("snapshot", "create", "template@base")
    cluster.run_command("cluster", "throttle", SLOW_NODE_NAME, "5mbit")

    process = cluster.start_process(
        "volume",
        "create",
        *CLONE_NAMES,
        "--from-snapshot",
        "template@base",
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
    )
    time.sleep(6)
    if process.poll() is not None:
        raise HarnessError("the command ended before the fault")
    cluster.kill_node(SLOW_NODE_NAME if is_control else FAST_NODE_NAME)
    output = process.communicate(timeout=180)[0].decode()
    print(f"exit status {process.returncode}")
    print("\n".join(line for line in output.splitlines() if not line.startswith("Copied")))
    created_names = {volume["name"] for volume in cluster.run_json("scan")["volumes"]} & set(CLONE_NAMES)
    equal_count = sum(gateway.read_export(name) == data for name in created_names)
    print(f"{len(created_names)} of {len(CLONE_NAMES)} clones exist, and {equal_count} equal the snapshot")
    return equal_count != len(CLONE_NAMES)


run_test(check_clones)
