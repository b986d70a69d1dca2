"""`volume delete` erases a tree whose idle NFS client has sent UMNT but kept its mount, as after a failed `umount`.

The `umount` of a bind mount sends the same call.
Run it from the checkout. With --control, the client sends no UMNT.
"""

import sys
from types import SimpleNamespace

sys.dont_write_bytecode = True
sys.path.append("tests")
from fhv_cluster import Cluster, run_main  # noqa: E402
from harness import nfs_client as nfs  # noqa: E402

GATEWAY = SimpleNamespace(host="127.0.0.1", port=2049)


def run_scenario(is_control):
    with Cluster(3) as cluster:
        cluster.run_command("volume", "create", "tree", "--kind", "file", "--size", "64M")
        cluster.add_process("nfs", GATEWAY.port, "gateway", "nfs", "--listen", f"{GATEWAY.host}:{GATEWAY.port}")
        client = nfs.NfsClient(GATEWAY)
        handle = client.create_file(client.mount("tree"), b"file")
        if not is_control:
            client.unmount("tree")
        cluster.run_command("volume", "delete", "tree", expected_status=None)
        status = client.call(nfs.GETATTR, handle)[0]
        print(f"after `volume delete` without --force, GETATTR has status {status}")
        return status != nfs.OK


run_main(run_scenario)
