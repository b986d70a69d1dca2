"""NFS-6: with one gateway, a call that its own resend overtakes leaves an alias, which fails an equal new call.

--control: the original call reaches the gateway before its resend.
"""

import time

from tree_harness import Cluster, HarnessError, NfsClient, run_test

NFS3ERR_JUKEBOX = 10008
IDLE_DURATION = 8  # Above the gateway's resend period.


def send_verb(cluster, verb):
    volume = cluster.run_json("volume", "show", "tree")
    cluster.run_command("verb", verb, "tree", "--node", volume["owner"], "--generation", volume["generation"])


def run_scenario(scratch_directory, is_control):
    def send_original_call():
        if (status := client.call_procedure(client.REMOVE, root, b"lock")[0]) != NFS3ERR_JUKEBOX:
            raise HarnessError(f"REMOVE has status {status}, expected {NFS3ERR_JUKEBOX}")

    cluster = Cluster(scratch_directory / "cluster")
    cluster.run_command("volume", "create", "tree", "--kind", "file")
    gateway = cluster.start_gateway("nfs")
    root = NfsClient(gateway).mount_tree("tree")  # Linux sends MOUNT on a connection of its own.
    client = NfsClient(gateway)
    client.create_file(root, b"lock")
    time.sleep(IDLE_DURATION)
    send_verb(cluster, "detach")
    reconnected = NfsClient(gateway)
    reconnected.next_xid = client.next_xid
    if is_control:
        send_original_call()
    reconnected.send_call(client.REMOVE, root, b"lock")
    time.sleep(1)
    if not is_control:
        send_original_call()
    send_verb(cluster, "attach")
    if (status := reconnected.receive_result()[0]) != 0:
        raise HarnessError(f"the resend has status {status}, expected 0")
    reconnected.create_file(root, b"lock")
    later_status = reconnected.call_procedure(client.REMOVE, root, b"lock")[0]
    print(f"REMOVE of a new file has status {later_status}; expected 0")
    return later_status != 0


run_test(run_scenario)
