"""The retry of a refused late resend fails with NFS3ERR_IO, although the call has taken effect.

The client retries each call after 5 s, as Linux does. With --control, no later WRITE has replaced the first one's data.
"""

import time

from tree_harness import Cluster, HarnessError, NfsClient, run_test

NFS3ERR_JUKEBOX = 10008


def send_verb(cluster, verb):
    volume = cluster.run_json("volume", "show", "tree")
    cluster.run_command("verb", verb, "tree", "--node", volume["owner"], "--generation", volume["generation"])


def run_scenario(scratch_directory, is_control):
    def send_writes(connection):
        return [connection.write_file(handle, index * 4096, b"data") for index in range(8)]

    cluster = Cluster(scratch_directory / "cluster")
    cluster.run_command("volume", "create", "tree", "--kind", "file")
    gateway = cluster.start_gateway("nfs")
    first_connection, client = NfsClient(gateway), NfsClient(gateway)
    handle = first_connection.create_file(first_connection.mount_tree("tree"), b"file")
    client.next_xid = first_connection.next_xid - 1
    send_writes(first_connection)  # The client acts as if these replies were lost.
    if not is_control:
        first_connection.write_file(handle, 0, b"next")
    client.call_procedure(client.GETATTR, handle)
    time.sleep(8)  # Above the gateway's resend period.
    send_verb(cluster, "detach")
    if set(statuses := send_writes(client)) != {NFS3ERR_JUKEBOX}:
        raise HarnessError(f"the resends have the statuses {statuses}, expected {NFS3ERR_JUKEBOX}")
    send_verb(cluster, "attach")
    time.sleep(5)
    statuses = send_writes(client)
    print(f"the retries have the statuses {statuses}")
    return any(statuses)


run_test(run_scenario)
