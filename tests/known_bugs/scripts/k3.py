"""An NFS client that is reverted to a saved state, and repeats a transaction id, gets the reply to the earlier call.

Run it from the checkout. With --control, the reverted client uses a new transaction id.
"""

import sys
from types import SimpleNamespace

sys.dont_write_bytecode = True
sys.path.append("tests")
from fhv_cluster import Cluster, run_main  # noqa: E402
from harness import nfs_client as nfs  # noqa: E402

GATEWAY = SimpleNamespace(host="127.0.0.1", port=2049)


def write_file(client, handle, data, xid=None):
    assert client.call(nfs.WRITE, handle, 0, 0, len(data), nfs.FILE_SYNC, data, xid=xid)[0] == nfs.OK


def run_scenario(is_control):
    with Cluster(3) as cluster:
        cluster.run_command("volume", "create", "tree", "--kind", "file", "--size", "64M")
        cluster.add_process("nfs", GATEWAY.port, "gateway", "nfs", "--listen", f"{GATEWAY.host}:{GATEWAY.port}",
                            "--retry-timeout", "30s")
        client, other_client = nfs.NfsClient(GATEWAY), nfs.NfsClient(GATEWAY, source_host="127.0.0.2")
        other_client.mount("tree")
        handle = client.create_file(client.mount("tree"), b"file")
        saved_xid = client.next_xid
        write_file(client, handle, b"own.")
        client.close()
        write_file(other_client, handle, b"else")

        reverted_client = nfs.NfsClient(GATEWAY)
        write_file(reverted_client, handle, b"own.", None if is_control else saved_xid)
        status, result = reverted_client.call(nfs.READ, handle, 0, 0, 4)
        assert status == nfs.OK
        print(f"after an acknowledged write of b'own.', the file holds {result[-4:]}")
        return result[-4:] != b"own."


run_main(run_scenario)
