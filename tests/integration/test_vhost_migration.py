"""The end of a vhost gateway during a live migration of a QEMU guest."""

import json
import os
import socket

import pytest

from harness import vhost, wait_until
from harness.guest import Guest, format_shared_memory_arguments
from harness.nbd_client import connect_export

MIB = 1 << 20
BALLAST_SIZE = 128 * MIB  # QEMU sends it after the main memory.
# dd reads both halves of the disk into one buffer, and waits for the FIFO after each.
READER_SCRIPT = """
mkfifo /tmp/fifo
dd if=/dev/vda of=/tmp/fifo bs=1M count=2 iflag=direct status=none &
exec 3</tmp/fifo
read_blocks() { dd bs=64k count=$1 iflag=fullblock status=none <&3; }
read_blocks 1 >/dev/null
echo first read complete
read -r line
read_blocks 16 >/dev/null
echo second read complete
read -r line
echo "wrong bytes=$(read_blocks 15 | tr -d B | wc -c) end"
read -r line
dd if=/dev/vda of=/dev/null count=1 iflag=direct status=none
"""


def execute_qmp(path, command, **arguments):
    with socket.socket(socket.AF_UNIX) as monitor, monitor.makefile() as lines:
        monitor.connect(str(path))
        for request in ({"execute": "qmp_capabilities"}, {"execute": command, "arguments": arguments}):
            monitor.sendall(json.dumps(request).encode())
            reply = next(reply for reply in map(json.loads, lines) if {"return", "error"} & reply.keys())
        return reply["return"]


@pytest.mark.parametrize("event", ["completion", "cancellation", "pause"])
def test_read_survives_the_end_of_the_gateway_during_a_migration(cluster, event):
    def start_guest(name, *arguments):
        (ballast_path := cluster.root / f"{name}.ballast").write_bytes(os.urandom(BALLAST_SIZE))
        return Guest(cluster.root, READER_SCRIPT, arguments=[
            *format_shared_memory_arguments(256), "-qmp", f"unix:{cluster.root}/{name}.qmp,server=on,wait=off",
            "-chardev", f"socket,id=disk,path={gateways[name].add_export('disk')},reconnect=1",
            "-device", "vhost-user-blk-pci,chardev=disk", "-device", "ivshmem-plain,memdev=ballast,master=on",
            "-object", f"memory-backend-file,id=ballast,size={BALLAST_SIZE},mem-path={ballast_path},share=on",
            *arguments])

    def set_bandwidth(bandwidth):
        execute_qmp(monitor, "migrate-set-parameters", **{"max-bandwidth": bandwidth})

    cluster.create_volume("disk", size="2M")
    connect_export(cluster.start_gateway("nbd"), "disk").pwrite(b"A" * MIB + b"B" * MIB, 0)
    gateways = {name: vhost.VhostGateway(cluster, "--retry-timeout", "60s", name=name).start() for name in ("h1", "h2")}
    monitor, migration_path = cluster.root / "h1.qmp", cluster.root / "migration"
    with start_guest("h1") as source, start_guest("h2", "-incoming", f"unix:{migration_path}") as destination:
        source.wait_for_output("first read complete")
        wait_until(migration_path.exists, "the incoming QEMU to listen")
        set_bandwidth(16 * MIB)
        execute_qmp(monitor, "migrate", uri=f"unix:{migration_path}")
        wait_until(lambda: 0 < execute_qmp(monitor, "query-migrate").get("ram", {}).get("remaining", 0) < BALLAST_SIZE,
                   "the main memory to be sent", 120)
        set_bandwidth(MIB // 4)
        source.send_line("")
        source.wait_for_output("second read complete")
        gateways["h1"].kill()
        # QEMU handles a close between two commands. Up to 8.2, it can miss an emulated CPU's stores after a pass.
        for command in ("query-status", "query-status", "migrate_cancel" if event == "cancellation" else "stop"):
            execute_qmp(monitor, command)
        if event != "completion":
            gateways["h1"].start()
            for command in ("migrate_cancel", "cont"):
                execute_qmp(monitor, command)
            source.send_line("")
            source.wait_for_output("wrong bytes=0 end")
            source.send_line("")
            source.wait_for_success(120)
            return
        set_bandwidth(1000 * MIB)
        wait_until(lambda: execute_qmp(cluster.root / "h2.qmp", "query-status")["status"] == "paused", "the migration",
                   120)
        execute_qmp(cluster.root / "h2.qmp", "cont")
        destination.send_line("")
        destination.wait_for_output(" end")
        assert destination.read_output().split("wrong bytes=")[1].split()[0] == "0"
