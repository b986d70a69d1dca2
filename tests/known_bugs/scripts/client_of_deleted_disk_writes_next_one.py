"""After `volume delete --force`, the disk's TCP client writes to another tenant's new disk of the same name.

With --control the gateway is not restarted, and the client's write fails.
"""

from gateway_harness import QemuClient, run_script


def run_scenario(cluster, is_control):
    cluster.start_nodes(3)
    cluster.run_command("volume", "create", "disk", "--kind", "block", "--size", "16M", "--tenant", "first")
    gateway = cluster.start_server("gateway", "nbd", "--listen", "127.0.0.1:10809", "--exclusive", "host17")
    client = QemuClient(("127.0.0.1", 10809), "disk")
    client.run_command("write -P 1 0 4k")
    if not is_control:
        gateway.restart_process()
    cluster.run_command("volume", "delete", "disk", "--force")
    cluster.run_command("volume", "create", "disk", "--kind", "block", "--size", "16M", "--tenant", "second")
    successor = QemuClient(("127.0.0.1", 10809), "disk")
    successor.run_command("write -P 2 0 4k")
    return client.try_command("write -P 3 0 4k") and successor.try_command("read -P 3 0 4k")


run_script(run_scenario)
