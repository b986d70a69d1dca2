"""`snapshot delete` misses a reader whose gateway is frozen while each member of the volume restarts.

With --control, the witness does not restart.
"""
import signal
import time
from contextlib import closing

from fleet_harness import NbdConnection, run_main


def test_deletion(cluster, is_control):
    cluster.start_nodes(3)
    cluster.start_nbd_gateway()
    members = ["n0", "n1", "n2"]
    cluster.create_disk_on("disk", members)
    cluster.run_command("snapshot", "create", "disk@backup")
    with closing(NbdConnection("disk@backup")) as connection:
        connection.read_range(0, 512)
        time.sleep(1)  # The gateway registers its lease in the background.
        cluster.processes["nbd"].send_signal(signal.SIGSTOP)
        for name in members[:2] if is_control else members:
            cluster.stop_process(name)
            cluster.start_node(name)
            time.sleep(3)
        return cluster.run_command("snapshot", "delete", "disk@backup", check=False, verbose=True).returncode == 0


run_main(test_deletion)
