"""With registrars of 0.3 and two earlier removals, the drain and the retirement of one dead host are refused.

FHV_PREVIOUS_BINARY names release 0.3.0. --control upgrades every node first.
"""

import os
import signal
import time

import membership_harness
from membership_harness import BINARY, run_main


def run_scenario(cluster, is_control):
    membership_harness.BINARY = os.environ["FHV_PREVIOUS_BINARY"]
    cluster.start_nodes(9, rack_count=9, capacity="256M")
    cluster.create_disk("disk", "--owner", "n7", "--mirror", "n8")
    for name in ("n0", "n1"):
        cluster.run_command("drain", "--node", name)
        cluster.stop_process(name)
        cluster.run_command("node", "retire", name)
        cluster.run_command("cluster", "remove-node", name)
        del cluster.ports[name]
        cluster.distribute_files()
        time.sleep(2)
    membership_harness.BINARY = BINARY
    for name in list(cluster.ports) if is_control else ["n2", "n3"]:
        cluster.stop_process(name, signal.SIGTERM)
        cluster.start_node(name)
        cluster.wait_until_redundant("disk")
    cluster.start_orchestrator()
    time.sleep(5)
    cluster.stop_process("n8")
    commands = (["drain", "--node", "n8"], ["node", "retire", "n8"])
    return any([cluster.run_command(*command, check=False, timeout=45, verbose=True).returncode != 0
                for command in commands])


if __name__ == "__main__":
    run_main(run_scenario)
