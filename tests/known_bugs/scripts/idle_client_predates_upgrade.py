"""A client of a never-written disk is idle throughout an upgrade, and later writes to the next disk of that name.

The cluster starts with FHV_PREVIOUS_BINARY. With --control the client reads once after the upgrade of the nodes.
"""

from gateway_harness import QemuClient, get_previous_binary, run_program, run_script

CREATION = ("volume", "create", "disk", "--kind", "block", "--size", "16M")
URI = "nbd://127.0.0.1/disk"


def run_scenario(cluster, is_control):
    previous_binary = get_previous_binary()
    cluster.start_nodes(3, binary=previous_binary)
    cluster.run_command(*CREATION, binary=previous_binary)
    gateway = cluster.start_server("gateway", "nbd", "--listen", "127.0.0.1:10809", "--retry-timeout", "60s",
                                   binary=previous_binary)
    client = QemuClient(("127.0.0.1", 10809), "disk")
    cluster.run_command("cluster", "down")
    cluster.run_command("cluster", "up")
    if is_control:
        client.run_command("read 0 4k")
    gateway.restart_process(cluster.binary)
    if not cluster.try_command("volume", "delete", "disk") or not cluster.try_command(*CREATION):
        return False
    run_program("qemu-io", "-f", "raw", "-c", "write -P 2 0 4k", URI)
    client.try_command("write -P 1 0 4k")
    return run_program("qemu-io", "-f", "raw", "-c", "read -P 1 0 4k", URI, check=False).returncode == 0


run_script(run_scenario)
