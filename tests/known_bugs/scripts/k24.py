"""A restore that fills a node leaves its disk refusing I/O until an operator frees space.

With --control, the nodes have space for the restore.
"""

import os
import time

from fhv_cluster import DISCONNECT, MIB, TRIM, Cluster, NbdClient, run_main

SIZE = 70 * MIB


def run_scenario(is_control):
    with Cluster(3, ["--capacity", "256M" if is_control else "128M"]) as cluster:
        cluster.run_command("volume", "create", "disk", "--kind", "block", "--size", SIZE)
        gateway = cluster.add_gateway("gateway", "--retry-timeout", "20s")
        client = NbdClient(gateway, "disk")
        data = os.urandom(MIB)
        for offset in range(0, SIZE, MIB):
            assert client.write_data(offset, data) == 0
        cluster.run_command("snapshot", "create", "disk@first")
        assert client.execute_request(TRIM, 0, SIZE)[0] == 0
        client.send_request(DISCONNECT, 0, 0)
        time.sleep(3)
        result = cluster.run_command("snapshot", "restore", "disk@first", expected_status=None)
        assert result.returncode == 0 or "bytes free" in result.stderr, result.stderr
        print(f"the restore exited with {result.returncode}: {result.stderr.strip()}")
        try:
            NbdClient(gateway, "disk").read_data(0, MIB)
        except OSError as error:
            print(f"the disk refuses I/O: {error}")
            return True
        return False


run_main(run_scenario)
