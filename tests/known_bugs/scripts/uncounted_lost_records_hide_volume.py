"""While the name index is unreadable, a drain exits 0 over the last copies of a volume that has lost records.

Three hosts have two nodes each, and no orchestrator runs. By default the mirror and the witness are erased.
--forced-removal instead removes the witness without retiring it. --control keeps the witness's record.
"""

import sys
import time

from fleet_harness import require_condition, run_main


def start_fleet(cluster):
    """The registrars are n0, n1 and n2, and the members of "disk" are n0, n1 and n5."""
    cluster.start_nodes(3)
    cluster.create_disk("first")
    cluster.run_command("volume", "delete", "first", "--force")
    for index in range(3):
        cluster.add_node(f"n{index + 3}", f"r{index}", f"host-n{index}")
    cluster.distribute_files()
    for name in ("n3", "n4", "n5"):
        cluster.start_node(name)
    cluster.create_disk_on("other", ["n3", "n4", "n2"])  # Audits the records.
    cluster.run_command("node", "cordon", "n2")
    cluster.create_disk("disk", "--owner", "n0", "--mirror", "n1")
    cluster.run_command("node", "uncordon", "n2")
    require_condition(cluster.get_members("disk") == ["n0", "n1", "n5"], "the witness is not n5")


def run_scenario(cluster, is_control):
    start_fleet(cluster)
    if "--forced-removal" in sys.argv:
        drained_names = ["n0", "n1"]
        cluster.stop_process("n5")
        if not is_control:
            cluster.run_command("cluster", "remove-node", "n5", "--force", verbose=True)
            cluster.distribute_files()
    else:
        drained_names = ["n0"]
        cluster.stop_process("n0")
        for name in ["n1"] if is_control else ["n1", "n5"]:
            cluster.erase_node(name)
            cluster.start_node(name)
    time.sleep(3)
    for name in set(drained_names) & set(cluster.processes):
        cluster.stop_process(name)
    options = [word for name in drained_names for word in ("--node", name)]
    return cluster.run_command("drain", *options, check=False, timeout=20, verbose=True).returncode == 0


if __name__ == "__main__":
    run_main(run_scenario)
