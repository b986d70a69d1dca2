"""After `attachment take` and `release`, a restore proceeds under an unclosed client.

By default the client opens the disk while another holder has it, and is never recorded.
With --upgrade the client is a shared TCP writer from the previous release, whose mark `take` and `release` clear.
With --control there is no `take` and no `release`.
"""

import sys

from gateway_harness import QemuClient, get_previous_binary, run_script


def run_scenario(cluster, is_control):
    is_standby, is_upgrade = "--upgrade" not in sys.argv, "--upgrade" in sys.argv
    cluster.start_nodes(3)
    cluster.run_command("volume", "create", "disk", "--kind", "block", "--size", "16M")
    cluster.start_server("gateway", "nbd", "--listen", "127.0.0.1:10810")
    installer = QemuClient(("127.0.0.1", 10810), "disk")
    installer.run_command("write -P 1 0 8k")
    cluster.run_command("snapshot", "create", "disk@first")
    installer.run_command("write -P 2 0 8k")
    installer.close_disk()
    if is_upgrade:
        gateway = cluster.start_server("gateway", "nbd", "--listen", "127.0.0.1:10809", binary=get_previous_binary())
    else:
        gateway = cluster.start_unix_gateway("--exclusive", "host17")
    if is_standby and not is_control:
        cluster.run_command("attachment", "take", "disk", "--holder", "host18")
    client = QemuClient(("127.0.0.1", 10809) if is_upgrade else cluster.socket_path, "disk")
    client.run_command("write -P 2 0 8k" if is_upgrade else "read -P 2 0 8k")
    gateway.restart_process(cluster.binary)
    if not is_control:
        cluster.run_command("attachment", "take", "disk", "--holder", "host18")
        cluster.run_command("attachment", "release", "disk")
    is_restored = cluster.try_command("snapshot", "restore", "disk@first")
    return is_restored and client.try_command("write -P 3 0 4k") and client.try_command("read -P 1 4k 4k")


run_script(run_scenario)
