"""NFS-6: a late resend is refused mid-move, and its retry through another gateway removes a later file.

Run it from the checkout. With --control, the retry uses the gateway of the refusal.
"""

import sys
import time
from types import SimpleNamespace

sys.dont_write_bytecode = True
sys.path.append("tests")
from fhv_cluster import Cluster, run_main, wait_until  # noqa: E402
from harness import nfs_client as nfs  # noqa: E402

GATEWAY = SimpleNamespace(host="127.0.0.1", port=2049)
OTHER_GATEWAY = SimpleNamespace(host="127.0.0.1", port=2050)


def send_verb(cluster, verb):
    volume = cluster.get_volume("tree")
    cluster.run_command("verb", verb, "tree", "--node", volume["owner"], "--generation", str(volume["generation"]))


def run_scenario(is_control):
    with Cluster(3) as cluster:
        cluster.run_command("volume", "create", "tree", "--kind", "file", "--size", "64M")
        for name, gateway in [("nfs", GATEWAY), ("other-nfs", OTHER_GATEWAY)]:
            cluster.add_process(name, gateway.port, "gateway", "nfs", "--listen", f"{gateway.host}:{gateway.port}")
        client, reconnected = nfs.NfsClient(GATEWAY), nfs.NfsClient(GATEWAY)
        root = client.mount("tree")
        client.create_file(root, b"file")
        reconnected.next_xid = client.next_xid - 1
        client.call(nfs.REMOVE, root, b"file")
        client.create_file(root, b"file")
        reconnected.call(nfs.GETATTR, root)
        time.sleep(8)  # Above the resend period.
        send_verb(cluster, "detach")
        print(f"the resend has status {reconnected.call(nfs.REMOVE, root, b'file')[0]}")
        send_verb(cluster, "attach")
        wait_until(lambda: client.call(nfs.GETATTR, root)[0] == nfs.OK, "the attachment")
        nfs.NfsClient(GATEWAY if is_control else OTHER_GATEWAY).call(nfs.REMOVE, root, b"file", xid=client.next_xid)
        status = client.call(nfs.LOOKUP, root, b"file")[0]
        print(f"after the retry, LOOKUP of the later file has status {status}")
        return status != nfs.OK


run_main(run_scenario)
