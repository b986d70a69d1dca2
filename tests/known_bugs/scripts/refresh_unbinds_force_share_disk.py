"""After a gateway restart, fhv-refresh-disks ends the record and the binding of a force-share disk that stays open.

The disk is then deleted without --force, and the guest reads the next disk of that name through its Unix socket.
With --control fhv-refresh-disks is not run.
"""

import json
import subprocess
from pathlib import Path

import gateway_harness
from gateway_harness import log_message, run_program, run_script

REFRESH_TOOL = Path(gateway_harness.__file__).resolve().parents[3] / "packaging/libvirt/fhv-refresh-disks"


def execute_command(guest, command, **arguments):
    """Returns the guest's standard output up to and including the QMP reply."""
    print(json.dumps({"execute": command, "arguments": arguments}), file=guest.stdin, flush=True)
    output = ""
    for line in guest.stdout:
        output += line
        if line.startswith('{"return"'):
            return output
        if line.startswith('{"error"'):
            break
    raise RuntimeError(f"{command} failed: {output}")


def has_pattern(guest, value):
    arguments = {"command-line": f'qemu-io root "read -P {value} 0 4k"'}
    output = execute_command(guest, "human-monitor-command", **arguments)
    log_message(f"read -P {value}: {output.splitlines()[0]}")
    return "read 4096/4096" in output and "failed" not in output


def create_disk(cluster, value):
    cluster.run_command("volume", "create", "disk", "--kind", "block", "--size", "16M")
    uri = f"nbd+unix:///disk?socket={cluster.socket_path}"
    run_program("qemu-io", "-f", "raw", "-c", f"write -P {value} 0 4k", uri)


def run_scenario(cluster, is_control):
    cluster.start_nodes(3)
    gateway = cluster.start_unix_gateway()
    create_disk(cluster, 1)
    monitor_path = cluster.root_directory / "qmp"
    guest = subprocess.Popen(
        ["stdbuf", "-oL", "qemu-system-x86_64", "-S", "-nodefaults", "-display", "none", "-m", "32", "-qmp", "stdio",
         "-qmp", f"unix:{monitor_path},server=on,wait=off", "-blockdev",
         f"driver=nbd,node-name=nbd,server.type=unix,server.path={cluster.socket_path},export=disk,reconnect-delay=120",
         "-blockdev", "driver=raw,node-name=root,file=nbd,read-only=on,force-share=on",
         "-device", "virtio-blk-pci,drive=root"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    execute_command(guest, "qmp_capabilities")
    if not has_pattern(guest, 1):
        raise RuntimeError("the guest cannot read the first disk")
    gateway.restart_process()
    if not is_control:
        log_message(run_program(REFRESH_TOOL, "--qmp", monitor_path).stdout.strip())
    is_deleted_while_open = cluster.try_command("volume", "delete", "disk")
    if not is_deleted_while_open:
        cluster.run_command("volume", "delete", "disk", "--force")
    create_disk(cluster, 2)
    return has_pattern(guest, 2) or is_deleted_while_open


run_script(run_scenario)
