"""Limits of `fhv map` and of the vhost gateway that come from Linux and from QEMU."""

import json
import os
import socket

import pytest

from harness import vhost, wait_until
from harness.client_host import ClientHost
from harness.guest import Guest, fetch_recent_kernel, format_shared_memory_arguments
from harness.nbd_client import connect_export
from known_bugs.expectations import expect_equal, parametrize_trigger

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
"""


def execute_qmp(path, command, **arguments):
    with socket.socket(socket.AF_UNIX) as monitor, monitor.makefile() as lines:
        monitor.connect(str(path))
        for request in ({"execute": "qmp_capabilities"}, {"execute": command, "arguments": arguments}):
            monitor.sendall(json.dumps(request).encode())
            reply = next(reply for reply in map(json.loads, lines) if {"return", "error"} & reply.keys())
        return reply["return"]


@parametrize_trigger("QEMU discards the dirty log when the socket closes, and only a new gateway can mark it again")
def test_read_survives_a_migration_that_ends_without_the_gateway(cluster, has_trigger):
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
        if not has_trigger:
            execute_qmp(monitor, "stop")  # This collects the marks.
        gateways["h1"].kill()
        if has_trigger:
            source.wait_for_output("qemu-system")  # It reports the close.
            execute_qmp(monitor, "stop")  # QEMU 7.2 can miss an emulated CPU's stores after a pass.
        set_bandwidth(1000 * MIB)
        wait_until(lambda: execute_qmp(cluster.root / "h2.qmp", "query-status")["status"] == "paused", "the migration",
                   120)
        execute_qmp(cluster.root / "h2.qmp", "cont")
        destination.send_line("")
        destination.wait_for_output(" end")
        expect_equal(destination.read_output().split("wrong bytes=")[1].split()[0], "0")


@parametrize_trigger("the id of a write is recorded on its host, since the guest's memory has no room for it")
def test_write_is_not_repeated_on_another_host(cluster, has_trigger):
    cluster.create_volume("disk", size="1M")
    gateway = vhost.VhostGateway(cluster, "--retry-timeout", "60s").start()
    guest = vhost.FrontEnd(gateway.add_export("disk"))
    other = connect_export(cluster.start_gateway("nbd"), "disk")
    vhost.execute_write_without_reply(cluster, guest, b"a" * 512)
    wait_until(lambda: other.pread(512, 0) == b"a" * 512, "the effect of the write")
    other.pwrite(b"b" * 512, 0)
    gateway.kill()
    successor = vhost.VhostGateway(cluster, "--retry-timeout", "60s", name="other") if has_trigger else gateway
    guest.path = successor.start().add_export("disk")
    guest.connect()
    guest.wait_for_completions()
    expect_equal(bytes(other.pread(1, 0)), b"b")


@pytest.mark.root
@parametrize_trigger("the kernel waits for the requests in progress with the lock that a new socket needs")
def test_device_outlasts_the_end_of_its_server_during_a_resize(cluster, has_trigger):
    cluster.create_volume("disk", size="16M")
    with ClientHost(cluster, kernel_directory=fetch_recent_kernel()) as host:
        device = host.run("fhv map disk --retry-timeout 10m")
        server_pid = json.loads(host.run("fhv device list --json"))["devices"][0]["server_pid"]
        host.run(f"dd if={device} of=/dev/null count=1 status=none")
        cluster.run("volume", "limit", "disk", "--iops", "1")
        host.run(f"""for index in $(seq 8); do
          dd if=/dev/zero of={device} bs=4k count=256 seek=$((index * 256)) oflag=direct >/dev/null 2>&1 &
        done
        until [ $(awk '{{print $2}}' /sys/block/nbd0/inflight) = 8 ]; do sleep 0.1; done""")
        cluster.run("volume", "resize", "disk", "--size", "32M")
        host.run(f"until grep -q freeze /proc/{server_pid}/task/*/stack; do sleep 0.1; done;"
                 f"kill -{'KILL' if has_trigger else 'TERM'} {server_pid}")
        cluster.run("volume", "limit", "disk", "--iops", "0")
        size = host.run(f"""for index in $(seq {10 if has_trigger else 120}); do
          [ $(cat /sys/block/nbd0/size) = 65536 ] || sleep 1
        done; cat /sys/block/nbd0/size""")
        expect_equal(size, "65536")
