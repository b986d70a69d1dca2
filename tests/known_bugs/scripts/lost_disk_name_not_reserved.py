"""The deletion of a disk that has lost all three members reserves no name, so its TCP client writes to the next disk.

With --control the witness survives, and the name is reserved.
"""

import os
import shutil
import signal

from gateway_harness import QemuClient, run_program, run_script

CREATION = ("volume", "create", "disk", "--kind", "block", "--size", "16M")
URI = "nbd://127.0.0.1/disk"


def run_scenario(cluster, is_control):
    cluster.start_nodes(8)
    cluster.run_command(*CREATION)
    gateway = cluster.start_server("gateway", "nbd", "--listen", "127.0.0.1:10809", "--retry-timeout", "60s")
    client = QemuClient(("127.0.0.1", 10809), "disk")
    client.run_command("write -P 1 0 4k")
    volume = cluster.get_volume("disk")
    names = [volume[role] for role in ("owner", "mirror", "witness")][:2 if is_control else 3]
    pids = [node["pid"] for node in cluster.run_json("cluster", "ps")["nodes"] if node["name"] in names]
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        for pid in pids:
            os.kill(pid, signal_number)
    cluster.run_command("node", "retire", *names, "--powered-off")
    for name in names:
        shutil.rmtree(cluster.directory / "data" / name)
        cluster.run_command("cluster", "start", name)
    cluster.run_command("volume", "delete", "disk", "--force")
    if not cluster.try_command(*CREATION):
        return False
    gateway.restart_process()
    run_program("qemu-io", "-f", "raw", "-c", "write -P 2 0 4k", URI)
    client.try_command("write -P 1 0 4k")
    return run_program("qemu-io", "-f", "raw", "-c", "read -P 1 0 4k", URI, check=False).returncode == 0


run_script(run_scenario)
