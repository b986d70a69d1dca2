"""fhv-refresh-disks on the block graphs that differ from the manual's."""

import contextlib
import runpy
import subprocess

import pytest

from harness import REPOSITORY, wait_until
from harness.gateway import UnixGateway
from harness.model_disk import MIB, assert_content

REFRESH_DISKS = REPOSITORY / "packaging/libvirt/fhv-refresh-disks"
SocketMonitor = runpy.run_path(str(REFRESH_DISKS))["SocketMonitor"]


def format_nbd_node(gateway, name):
    return (f"driver=nbd,node-name={name}-nbd,server.type=inet,server.host={gateway.host},server.port={gateway.port},"
            f"export={name}")


@contextlib.contextmanager
def run_qemu(cluster, *nodes, options=(), monitor_name="qmp"):
    """Yields the monitor's path of a QEMU without an operating system, whose device vda uses the node `root`."""
    monitor_path = cluster.root / monitor_name
    command = ["setpriv", "--pdeathsig", "KILL", "qemu-system-x86_64", "-nodefaults", "-display", "none", "-m", "64",
               *(word for node in nodes for word in ("-blockdev", node)), "-device", "virtio-blk-pci,drive=root,id=vda",
               "-S", "-qmp", f"unix:{monitor_path},server=on,wait=off", "-qmp", "stdio", *options]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        try:
            assert b"QMP" in process.stdout.readline()
            yield monitor_path
        finally:
            process.kill()


def execute_command(monitor_path, command, arguments):
    monitor = SocketMonitor(str(monitor_path))
    with monitor.stream:
        return monitor.execute(command, arguments)


@pytest.mark.parametrize("size_option, expected_size", [("", 23 * MIB), (f",size={4 * MIB}", 4 * MIB)])
def test_refresh_keeps_the_offset_and_a_fixed_size(cluster, size_option, expected_size):
    cluster.create_volume("disk", size="8M")
    gateway = cluster.start_gateway("nbd", "--retry-timeout", "60s")
    raw_node = f"driver=raw,node-name=root,file=disk-nbd,offset={MIB}{size_option}"
    with run_qemu(cluster, format_nbd_node(gateway, "disk"), raw_node) as monitor_path:
        for size in "16M", "24M":
            cluster.run("volume", "resize", "disk", "--size", size)
            subprocess.run([REFRESH_DISKS, "--qmp", monitor_path], check=True)
        assert execute_command(monitor_path, "query-block", {})[0]["inserted"]["image"]["virtual-size"] == expected_size
        execute_command(monitor_path, "human-monitor-command",
                        {"command-line": 'qemu-io -d /machine/peripheral/vda/virtio-backend "write -P 97 0 1M"'})
    assert_content(gateway, "disk", bytes(MIB) + b"a" * MIB + bytes(22 * MIB))


def test_refresh_reconnects_a_read_only_disk_and_names_a_skipped_one(cluster):
    cluster.run("volume", "create", "disk", "other", "--kind", "block", "--size", "8M")
    gateway = cluster.start_gateway("nbd")
    nodes = [format_nbd_node(gateway, "disk") + ",read-only=on", format_nbd_node(gateway, "other"),
             "driver=raw,node-name=root,file=disk-nbd,read-only=on"]
    with run_qemu(cluster, *nodes) as monitor_path:
        result = subprocess.run([REFRESH_DISKS, "--qmp", monitor_path], capture_output=True, text=True)
        assert execute_command(monitor_path, "query-block", {})[0]["inserted"]["ro"]
    assert result.stdout == "disk: not resized, since it is read-only\n"
    assert result.returncode == 1 and "other-nbd" in result.stderr


def test_refresh_skips_a_disk_with_force_share_and_leaves_no_new_node(cluster):
    cluster.create_volume("disk", size="8M")
    nodes = [format_nbd_node(cluster.start_gateway("nbd"), "disk"), "driver=raw,node-name=root,file=disk-nbd"]
    with run_qemu(cluster, *(f"{node},read-only=on,force-share=on" for node in nodes)) as monitor_path:
        for _ in range(2):
            output = subprocess.check_output([REFRESH_DISKS, "--qmp", monitor_path], text=True)
            assert output == "disk: unchanged, since it is read-only with force-share\n"
        names = {node["node-name"] for node in execute_command(monitor_path, "query-named-block-nodes", {})}
    assert names == {"disk-nbd", "root"}


def test_refresh_keeps_the_writer_record_of_a_disconnected_disk_with_force_share(cluster):
    cluster.create_volume("disk", size="8M")
    gateway = UnixGateway(cluster).start()
    nodes = [f"driver=nbd,node-name=disk-nbd,server.type=unix,server.path={gateway.path},export=disk",
             "driver=raw,node-name=root,file=disk-nbd,read-only=on,force-share=on"]
    with run_qemu(cluster, *nodes) as monitor_path:
        execute_command(monitor_path, "query-status", {})  # The greeting can precede the NBD handshake.
        gateway.stop()
        gateway.start()
        subprocess.run([REFRESH_DISKS, "--qmp", monitor_path], check=True)
        assert "fhv attachment reset disk" in cluster.run("volume", "delete", "disk", expected_status=3).stderr


def test_refresh_refuses_the_destination_of_an_unfinished_migration(cluster):
    cluster.create_volume("disk", size="8M")
    nodes = [format_nbd_node(cluster.start_gateway("nbd"), "disk"), "driver=raw,node-name=root,file=disk-nbd"]
    with run_qemu(cluster, *nodes, options=["-incoming", "defer"]) as monitor_path:
        result = subprocess.run([REFRESH_DISKS, "--qmp", monitor_path], capture_output=True, text=True)
        assert result.returncode == 1 and "after the migration" in result.stderr
        assert execute_command(monitor_path, "query-status", {})["status"] == "inmigrate"


@pytest.mark.parametrize("has_failed_migration", [False, True])
def test_refresh_refuses_a_migrated_guest_until_it_runs(cluster, has_failed_migration):
    cluster.create_volume("disk", size="8M")
    gateway = UnixGateway(cluster).start()
    nodes = [f"driver=nbd,node-name=disk-nbd,server.type=unix,server.path={gateway.path},export=disk",
             "driver=raw,node-name=root,file=disk-nbd"]
    address = {"uri": f"unix:{cluster.root}/mig"}
    with (run_qemu(cluster, *nodes, monitor_name="src") as source_path,
          run_qemu(cluster, *nodes, options=["-incoming", "defer"]) as destination_path):
        execute_command(destination_path, "migrate-set-capabilities",
                        {"capabilities": [{"capability": "late-block-activate", "state": True}]})
        execute_command(destination_path, "migrate-incoming", address)
        for command, arguments in (("cont", {}), ("stop", {}), ("migrate", address)):
            execute_command(source_path, command, arguments)
        wait_until(lambda: execute_command(destination_path, "query-status", {})["status"] == "paused")
        if has_failed_migration:
            execute_command(destination_path, "migrate", {"uri": f"unix:{cluster.root}/missing"})
            wait_until(lambda: execute_command(destination_path, "query-migrate", {})["status"] == "failed")
        result = subprocess.run([REFRESH_DISKS, "--qmp", destination_path], capture_output=True, text=True)
        assert result.returncode == 1 and "resume it" in result.stderr
        execute_command(destination_path, "cont", {})
        subprocess.run([REFRESH_DISKS, "--qmp", destination_path], check=True)
