"""NFS-6: a new call fails with NFS3ERR_IO after a mount, because the gateway keeps the alias of a finished call.

The connection breaks before the client has read NFS3ERR_JUKEBOX, and the client resends the call to another gateway.
--control: it resends the call to the same gateway.
"""

import time

from tree_harness import Cluster, HarnessError, NfsClient, run_test

NFS3ERR_JUKEBOX = 10008
IDLE_DURATION = 8  # Above the gateway's resend period.


def send_verb(cluster, verb):
    volume = cluster.run_json("volume", "show", "tree")
    cluster.run_command("verb", verb, "tree", "--node", volume["owner"], "--generation", volume["generation"])


def run_scenario(scratch_directory, is_control):
    def remove_file(connection, expected_status):
        if (status := connection.call_procedure(connection.REMOVE, root, b"lock")[0]) != expected_status:
            raise HarnessError(f"REMOVE has status {status}, expected {expected_status}")

    cluster = Cluster(scratch_directory / "cluster")
    cluster.run_command("volume", "create", "tree", "--kind", "file")
    gateway, other_gateway = cluster.start_gateway("nfs"), cluster.start_gateway("nfs")
    root = NfsClient(gateway).mount_tree("tree")  # Linux sends MOUNT on a connection of its own.
    client = NfsClient(gateway)
    client.create_file(root, b"lock")
    time.sleep(IDLE_DURATION)
    send_verb(cluster, "detach")
    remove_file(client, NFS3ERR_JUKEBOX)  # The client acts as if this reply were lost.
    send_verb(cluster, "attach")
    reconnected = NfsClient(gateway if is_control else other_gateway)
    reconnected.next_xid = client.next_xid - 1
    remove_file(reconnected, 0)
    later_client = NfsClient(gateway)
    later_client.create_file(later_client.mount_tree("tree"), b"lock")
    later_status = later_client.call_procedure(later_client.REMOVE, root, b"lock")[0]
    print(f"after a new mount, REMOVE of a new file has status {later_status}; expected 0")
    return later_status != 0


run_test(run_scenario)
