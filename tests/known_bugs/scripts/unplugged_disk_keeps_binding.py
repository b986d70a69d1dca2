"""A QEMU process that closed a read-only disk while disconnected gets EIO from the next disk of that name.

With --control the gateway is not restarted.
"""

from gateway_harness import QemuClient, run_script

READ_ONLY_PREFIX = ("sh", "-c", 'exec "$@" -r', "sh")


def run_scenario(cluster, is_control):
    cluster.start_nodes(3)
    cluster.run_command("volume", "create", "disk", "--kind", "block", "--size", "16M")
    gateway = cluster.start_unix_gateway()
    client = QemuClient(cluster.socket_path, "disk", READ_ONLY_PREFIX)
    client.run_command("read 0 4k")
    if not is_control:
        gateway.restart_process()
    client.run_command("close")
    cluster.run_command("volume", "delete", "disk", "--force")
    cluster.run_command("volume", "create", "disk", "--kind", "block", "--size", "16M")
    client.run_command(f"open -r driver=nbd,server.type=unix,server.path={cluster.socket_path},export=disk")
    return not client.try_command("read 0 4k")


run_script(run_scenario)
