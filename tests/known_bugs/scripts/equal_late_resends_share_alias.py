"""NFS-6: two equal late resends are refused on one connection, and the second one's retry runs again.

--control: the two resends arrive on two connections.
"""

import select
import time

from tree_harness import Cluster, HarnessError, NfsClient, run_test, wait_until

NFS3ERR_JUKEBOX = 10008
IDLE_DURATION = 8  # Above the gateway's resend period.


def send_verb(cluster, verb):
    volume = cluster.run_json("volume", "show", "tree")
    cluster.run_command("verb", verb, "tree", "--node", volume["owner"], "--generation", volume["generation"])


def run_scenario(scratch_directory, is_control):
    def reconnect_client():
        connection = NfsClient(gateway)
        connection.next_xid = first_xid
        connection.call_procedure(connection.GETATTR, root)
        return connection

    cluster = Cluster(scratch_directory / "cluster")
    cluster.run_command("volume", "create", "tree", "--kind", "file")
    gateway = cluster.start_gateway("nfs")
    client, other = NfsClient(gateway), NfsClient(gateway, source_host="127.0.0.2")
    root = client.mount_tree("tree")
    other.create_file(other.mount_tree("tree"), b"file")
    first_xid = client.next_xid
    client.call_procedure(client.GETATTR, root)  # The client acts as if this reply and the next two were lost.
    print("original statuses:", [client.call_procedure(client.REMOVE, root, b"file")[0] for _ in range(2)])
    other.write_file(other.create_file(root, b"file"), 0, b"data")
    connections = [reconnect_client(), reconnect_client()] if is_control else [reconnect_client()] * 2
    time.sleep(IDLE_DURATION)
    send_verb(cluster, "detach")
    statuses = []
    for index, connection in enumerate(connections):
        connection.next_xid = first_xid + 1 + index
        connection.send_call(connection.REMOVE, root, b"file")
        statuses.append(connection.receive_result()[0] if select.select([connection.socket], [], [], 4)[0] else None)
    print("statuses of the resends while the tree is detached:", statuses)
    if statuses[0] != NFS3ERR_JUKEBOX:
        raise HarnessError(f"the first resend has status {statuses[0]}, expected {NFS3ERR_JUKEBOX}")
    send_verb(cluster, "attach")
    wait_until(lambda: other.call_procedure(other.GETATTR, root)[0] == 0, "the attachment")
    for index, connection in enumerate(connections):
        if statuses[index] == NFS3ERR_JUKEBOX:
            connection.next_xid = first_xid + 3 + index
            connection.send_call(connection.REMOVE, root, b"file")
        statuses[index] = connection.receive_result()[0]
    lookup_status = other.call_procedure(other.LOOKUP, root, b"file")[0]
    print(f"final statuses: {statuses}; LOOKUP of the later file has status {lookup_status}, expected 0")
    return lookup_status != 0


run_test(run_scenario)
