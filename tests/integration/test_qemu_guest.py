"""A Linux guest runs ext4 on a volume that keeps moving, and migrates between hypervisors."""

import socket
import subprocess

import pytest

from harness import wait_until
from harness.guest import Guest, format_nbd_drive, format_shared_memory_arguments
from harness.nbd_client import get_export_uri
from harness.vhost import VhostGateway

MOVE_COUNT = 20

# Writes and syncs files until a line arrives on the console, then checks them all after a remount.
SCRIPT = """
mount -t ext4 -o errors=panic /dev/vda /mnt
(
  round=0
  while [ ! -e /tmp/stop ]; do
    file=file-$((round % 40))
    head -c $((4096 + round * 7919 % 300000)) /dev/urandom > /tmp/data
    dd if=/tmp/data of=/mnt/new bs=64k conv=fsync status=none
    mv /mnt/new /mnt/$file
    echo "$(md5sum < /tmp/data | cut -c 1-32)  /mnt/$file" > /tmp/$file.md5
    round=$((round + 1))
    echo "round $round done"
  done
) &
read -r line
touch /tmp/stop
wait $!
fstrim /mnt
umount /mnt
echo 3 > /proc/sys/vm/drop_caches
mount -t ext4 /dev/vda /mnt
cat /tmp/*.md5 | md5sum -c -s
umount /mnt
if dmesg | grep -E 'I/O error|EXT4-fs error'; then exit 1; fi
"""


def format_vhost_arguments(gateway):
    return [*format_shared_memory_arguments(512), "-smp", "2",
            "-chardev", f"socket,id=disk,path={gateway.add_export('root')},reconnect=1",
            "-device", "vhost-user-blk-pci,chardev=disk,num-queues=2"]


def wait_for_rounds(guest, round_count=2):
    expected_count = guest.read_output().count(" done") + round_count
    wait_until(lambda: guest.read_output().count(" done") >= expected_count, "further writes of the guest", 300)


def format_disk(cluster, uri):
    subprocess.run(["/sbin/mkfs.ext4", "-q", cluster.root / "root.img", "256M"], check=True)
    subprocess.run(["nbdcopy", cluster.root / "root.img", uri], check=True)


def check_disk(cluster, uri):
    subprocess.run(["nbdcopy", uri, cluster.root / "root.img"], check=True)
    subprocess.run(["/sbin/e2fsck", "-f", "-n", cluster.root / "root.img"], check=True)
    cluster.run("verify", "root")


@pytest.mark.parametrize("retry_timeout", ["60s", "0"])
def test_guest_writes_throughout_twenty_moves_and_passes_fsck(create_cluster, retry_timeout):
    cluster = create_cluster(5)
    cluster.create_volume("root", size="256M")
    gateway = cluster.start_gateway("nbd", "--retry-timeout", retry_timeout)
    uri = get_export_uri(gateway, "root")
    format_disk(cluster, uri)

    with Guest(cluster.root, SCRIPT, drives=[format_nbd_drive(gateway, "root")]) as guest:
        for move_index in range(MOVE_COUNT):
            guest.wait_for_output(f"round {guest.read_output().count(' done') + 1} done")
            volume = cluster.wait_until_healthy("root")
            owner, mirror, witness = volume["owner"], volume["mirror"], volume["witness"]
            spare = min({f"n{index}" for index in range(5)} - {owner, mirror, witness})
            source, destination = [(owner, spare), (mirror, spare), (owner, mirror), (owner, witness)][move_index % 4]
            cluster.run("move", "root", "--from", source, "--to", destination)
        guest.send_line("stop")
        guest.wait_for_success()

    check_disk(cluster, uri)


def test_guest_migrates_between_two_exclusive_gateways(cluster):
    cluster.create_volume("root", size="256M")
    gateways = [cluster.start_gateway("nbd", "--exclusive", holder) for holder in ("h1", "h2")]
    format_disk(cluster, get_export_uri(gateways[0], "root"))
    monitor_path, migration_path = cluster.root / "monitor", cluster.root / "migration"

    with Guest(cluster.root, SCRIPT, drives=[format_nbd_drive(gateways[0], "root")],
               arguments=["-monitor", f"unix:{monitor_path},server=on,wait=off"]) as source:
        source.wait_for_output("round 3 done")
        cluster.run("attachment", "share", "root", "--holder", "h2")
        with Guest(cluster.root, SCRIPT, drives=[format_nbd_drive(gateways[1], "root")],
                   arguments=["-incoming", f"unix:{migration_path}"]) as destination, \
                socket.socket(socket.AF_UNIX) as monitor:
            wait_until(migration_path.exists, "the incoming QEMU to listen")
            monitor.connect(str(monitor_path))
            monitor.sendall(f"migrate -d unix:{migration_path}\n".encode())
            destination.wait_for_output(" done")
            attachment = cluster.run_json("attachment", "take", "root", "--holder", "h2")
            assert (attachment["holder"], attachment["fenced_holders"]) == ("h2", ["h1"])
            round_count = destination.read_output().count(" done")
            wait_until(lambda: destination.read_output().count(" done") > round_count + 2, "writes after the takeover")
            destination.send_line("stop")
            destination.wait_for_success()

    check_disk(cluster, get_export_uri(gateways[0], "root"))


def test_vhost_guest_continues_through_a_drain_a_failover_restarts_growth_and_a_migration(create_cluster):
    cluster = create_cluster(5)
    cluster.create_volume("root", size="256M")
    uri = get_export_uri(cluster.start_gateway("nbd"), "root")
    format_disk(cluster, uri)
    gateways = [VhostGateway(cluster, "--retry-timeout", "120s", "--exclusive", name, name=name).start()
                for name in ("h1", "h2")]
    monitor_path, migration_path = cluster.root / "monitor", cluster.root / "migration"
    script = "(while sleep 0.5; do echo sectors $(cat /sys/block/vda/size); done) &" + SCRIPT

    with Guest(cluster.root, script, arguments=[*format_vhost_arguments(gateways[0]), "-monitor",
                                                f"unix:{monitor_path},server=on,wait=off"]) as source:
        wait_for_rounds(source)
        cluster.run("drain", "--node", cluster.get_volume("root")["owner"])
        wait_for_rounds(source)
        cluster.kill(owner := cluster.wait_until_healthy("root")["owner"])
        wait_for_rounds(source)
        cluster.start(owner)
        cluster.run("volume", "resize", "root", "--size", "288M")
        source.wait_for_output(f"sectors {288 << 11}")
        for stop_gateway in (gateways[0].kill, gateways[0].stop, gateways[0].kill):
            wait_for_rounds(source)
            stop_gateway()
            cluster.run("volume", "resize", "root", "--size", "320M")
            gateways[0].start()
        source.wait_for_output(f"sectors {320 << 11}")
        wait_for_rounds(source)

        cluster.run("attachment", "share", "root", "--holder", "h2")
        with Guest(cluster.root, script, arguments=[*format_vhost_arguments(gateways[1]), "-incoming",
                                                    f"unix:{migration_path}"]) as destination, \
                socket.socket(socket.AF_UNIX) as monitor:
            wait_until(migration_path.exists, "the incoming QEMU to listen")
            monitor.connect(str(monitor_path))
            monitor.sendall(f"migrate -d unix:{migration_path}\n".encode())
            wait_for_rounds(destination)
            cluster.run("attachment", "take", "root", "--holder", "h2")
            wait_for_rounds(destination)
            destination.send_line("stop")
            destination.wait_for_success()

    cluster.wait_until_healthy("root")
    check_disk(cluster, uri)
    wait_until(lambda: cluster.run("volume", "delete", "root", expected_status=None).returncode == 0, "the closes")
