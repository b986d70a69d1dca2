"""OWN-8: without an orchestrator, an offline move whose destination dies leaves its volume detached.

With --control the destination keeps running.
"""

import os
import signal
import subprocess

from membership_harness import BINARY, require_condition, run_main, wait_until


def run_scenario(cluster, is_control):
    def get_state():
        return cluster.query_json("scan")["volumes"][0]["state"]

    os.environ["FHV_BREAKPOINT_DIRECTORY"] = str(cluster.directory)
    cluster.start_nodes(3)
    cluster.create_disk("disk", "--owner", "n0", "--mirror", "n1")
    cluster.add_running_nodes({"n3": "r3"})
    (cluster.directory / "n3.seed").touch()
    subprocess.Popen([BINARY, "move", "disk", "--to", "n3", "--offline", "--cluster", cluster.admin_directory])
    require_condition(wait_until(lambda: get_state() == "detached", 30), "the move did not detach the volume")
    cluster.processes["n3"].send_signal(signal.SIGCONT if is_control else signal.SIGKILL)
    return not wait_until(lambda: get_state() == "attached", 90, interval=1)


run_main(run_scenario)
