"""With an owner of release 0.2.0, a write from a holder's closed connection overwrites a later acknowledged write.

The nodes run FHV_PREVIOUS_BINARY, and the gateways FHV_BINARY. With --control, the nodes run FHV_BINARY too.
"""

import os
import time

from fhv_cluster import WRITE, Cluster, NbdClient, run_main


def run_scenario(is_control):
    cluster = Cluster(3)
    if not is_control:
        cluster.binary = os.environ["FHV_PREVIOUS_BINARY"]
    with cluster:
        cluster.run_command("volume", "create", "disk", "--kind", "block", "--size", "1M")
        cluster.binary = os.environ["FHV_BINARY"]
        options = ("--retry-timeout", "30s", "--exclusive", "host17")
        old_client, new_client = (NbdClient(cluster.add_gateway(name, *options), "disk")
                                  for name in ("paused", "running"))
        for client in [old_client, new_client] * 2:  # Both connections then have the current attachment epoch.
            assert client.write_data(0, b"...") == 0

        cluster.set_partitions([("paused", name) for name in cluster.node_names])
        old_client.send_request(WRITE, 0, 3, b"old")
        time.sleep(0.3)  # The write then waits in the gateway's socket for a retransmission.
        cluster.pause_process("paused")
        old_client.close()
        assert new_client.write_data(0, b"new") == 0
        cluster.set_partitions([])
        time.sleep(3)
        data = new_client.read_data(0, 3)
        print(f"after an acknowledged write of b'new', the disk holds {data}")
        return data != b"new"


run_main(run_scenario)
