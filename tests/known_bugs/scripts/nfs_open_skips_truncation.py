"""With noac,lookupcache=none, `echo new > file` keeps the tail of a file that another client has created.

--control omits the earlier lookup of the absent name.
"""

from client_harness import NFS_OPTIONS, Guest, log_message, run_script


def run_scenario(cluster, is_control):
    cluster.start_nodes(3)
    cluster.run_command("volume", "create", "tree", "--kind", "file")
    cluster.run_command("export", "set", "tree", "127.0.0.1,no_root_squash")
    cluster.start_server("gateway", "nfs", "--listen", "127.0.0.1:2049", "--retry-timeout", "60s")
    path = cluster.mount_tree("tree") / "file"
    guest = Guest(cluster, modules=["nfsv3"])
    guest.run_command(f"mount -t nfs -o {NFS_OPTIONS},noac,lookupcache=none 10.0.2.2:/tree /mnt")
    if not is_control:
        guest.run_command("test ! -e /mnt/file")
    path.write_text("previous content\n")
    guest.run_command("sleep 2; echo new > /mnt/file")
    log_message(f"the file has {path.read_text()!r}")
    return path.read_text() != "new\n"


run_script(run_scenario)
