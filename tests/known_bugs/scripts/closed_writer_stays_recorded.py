"""A TCP writer that reconnects, only reads, and closes the disk stays recorded, so the unused disk cannot be deleted.

With --control the gateway is not restarted.
"""

from gateway_harness import QemuClient, run_script


def run_scenario(cluster, is_control):
    cluster.start_nodes(3)
    cluster.run_command("volume", "create", "disk", "--kind", "block", "--size", "16M")
    gateway = cluster.start_server("gateway", "nbd", "--listen", "127.0.0.1:10809", "--retry-timeout", "60s")
    client = QemuClient(("127.0.0.1", 10809), "disk")
    client.run_command("write -P 1 0 4k")
    if not is_control:
        gateway.restart_process()
    client.run_command("read -P 1 0 4k")
    client.close_disk()
    return not cluster.try_command("volume", "delete", "disk")


run_script(run_scenario)
