"""A restore whose space another disk takes leaves its disk refusing I/O until an operator frees space.

With --control, the nodes have space for the restore.
"""

import os
import signal
import subprocess
import time

from fhv_cluster import DISCONNECT, MIB, TRIM, Cluster, NbdClient, run_main

SIZE = 40 * MIB


def run_scenario(is_control):
    with Cluster(3, ["--capacity", "256M" if is_control else "128M"]) as cluster:
        for name in ("disk", "filler"):
            cluster.run_command("volume", "create", name, "--kind", "block", "--size", SIZE, "--owner", "n0",
                                "--mirror", "n1")
        gateway = cluster.add_gateway("gateway", "--retry-timeout", "20s")
        client = NbdClient(gateway, "disk")
        data = os.urandom(MIB)
        for offset in range(0, SIZE, MIB):
            assert client.write_data(offset, data) == 0
        cluster.run_command("snapshot", "create", "disk@first")
        assert client.execute_request(TRIM, 0, SIZE)[0] == 0
        client.send_request(DISCONNECT, 0, 0)
        time.sleep(3)
        (cluster.root / "restore.checked").touch()
        command = subprocess.Popen([cluster.binary, "snapshot", "restore", "disk@first"],
                                   env={**cluster.environment, "FHV_BREAKPOINT_DIRECTORY": str(cluster.root)})
        assert os.WIFSTOPPED(os.waitpid(command.pid, os.WUNTRACED)[1])
        filler = NbdClient(gateway, "filler")
        for offset in range(0, SIZE, MIB):
            assert filler.write_data(offset, data) == 0
        command.send_signal(signal.SIGCONT)
        print(f"the restore exited with {command.wait(timeout=60)}")
        try:
            NbdClient(gateway, "disk").read_data(0, MIB)
        except OSError as error:
            print(f"the disk refuses I/O: {error}")
            return True
        return False


run_main(run_scenario)
