"""fhv-refresh-disks aborts a QEMU whose disks are inactive, such as the destination of a live migration.

With --control QEMU awaits no migration.
"""

import signal
import subprocess
import time
from pathlib import Path

import gateway_harness
from gateway_harness import log_message, run_program, run_script, wait_until

REFRESH_TOOL = Path(gateway_harness.__file__).resolve().parents[3] / "packaging/libvirt/fhv-refresh-disks"


def run_scenario(cluster, is_control):
    cluster.start_nodes(3)
    cluster.start_unix_gateway()
    cluster.run_command("volume", "create", "disk", "--kind", "block", "--size", "16M")
    monitor_path = cluster.root_directory / "qmp"
    guest = subprocess.Popen(
        ["qemu-system-x86_64", "-S", "-nodefaults", "-display", "none", "-m", "32",
         "-qmp", f"unix:{monitor_path},server=on,wait=off", "-blockdev",
         f"driver=nbd,node-name=nbd,server.type=unix,server.path={cluster.socket_path},export=disk",
         "-blockdev", "driver=raw,node-name=root,file=nbd", "-device", "virtio-blk-pci,drive=root",
         *([] if is_control else ["-incoming", "defer"])], cwd=cluster.root_directory)
    wait_until(monitor_path.exists, "the start of QEMU")
    result = run_program(REFRESH_TOOL, "--qmp", monitor_path, check=False)
    time.sleep(1)
    log_message(f"the tool exited with {result.returncode}, and QEMU with {guest.poll()}: {result.stderr.strip()}")
    return guest.poll() == -signal.SIGABRT


run_script(run_scenario)
