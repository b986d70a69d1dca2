"""A credential that was issued while a node of the previous release was down fails I/O once that node returns.

FHV_PREVIOUS_BINARY names the program of 0.3. With --control, the credential is issued with --volume-name.
"""

import os
import time

from fleet_harness import BINARY, read_marker, require_condition, run_main, wait_until


def run_scenario(cluster, is_control):
    previous_binary = os.environ["FHV_PREVIOUS_BINARY"]
    cluster.binary = previous_binary
    cluster.start_nodes(5, rack_count=5)
    cluster.create_disk_on("disk", ["n0", "n1", "n2"])
    cluster.binary = BINARY
    for name in ("n1", "n2", "n3", "n4"):
        cluster.run_command("node", "maintenance", name)
        cluster.stop_process(name)
        cluster.start_node(name)
        cluster.run_command("node", "maintenance", name, "--end")
        time.sleep(1)
    cluster.start_orchestrator()
    cluster.stop_process("n0")
    directory = cluster.directory / "tenant"
    option = "--volume-name" if is_control else "--volume"
    if cluster.run_command("credential", "create", "tenant", option, "disk", "--output", directory, check=False,
                           verbose=True).returncode != 0:
        return False
    cluster.binary = previous_binary
    cluster.start_node("n0")
    cluster.binary = BINARY
    require_condition(wait_until(lambda: cluster.get_members("disk")[0] == "n0", 30), "n0 is not the owner")
    cluster.start_nbd_gateway(cluster=directory)
    has_failed = read_marker("disk") is None
    cluster.run_command("status", check=False, verbose=True)
    return has_failed


run_main(run_scenario)
