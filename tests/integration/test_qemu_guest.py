"""A Linux guest runs ext4 on a volume that keeps moving."""

import subprocess

import pytest

from harness.guest import Guest
from harness.nbd_client import get_export_uri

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


@pytest.mark.parametrize("retry_timeout", ["60s", "0"])
def test_guest_writes_throughout_twenty_moves_and_passes_fsck(create_cluster, retry_timeout):
    cluster = create_cluster(5)
    cluster.create_volume("root", size="256M")
    gateway = cluster.start_gateway("nbd", "--retry-timeout", retry_timeout)
    uri = get_export_uri(gateway, "root")
    image = cluster.root / "root.img"
    subprocess.run(["/sbin/mkfs.ext4", "-q", image, "256M"], check=True)
    subprocess.run(["nbdcopy", image, uri], check=True)
    drive = (f"driver=raw,file.driver=nbd,file.server.type=inet,file.server.host={gateway.host},"
             f"file.server.port={gateway.port},file.export=root,file.reconnect-delay=120,discard=unmap,"
             "werror=report,rerror=report")

    with Guest(cluster.root, SCRIPT, drives=[drive]) as guest:
        for move_index in range(MOVE_COUNT):
            guest.wait_for_output(f"round {guest.read_output().count(' done') + 1} done")
            volume = cluster.wait_until_healthy("root")
            owner, mirror, witness = volume["owner"], volume["mirror"], volume["witness"]
            spare = min({f"n{index}" for index in range(5)} - {owner, mirror, witness})
            source, destination = [(owner, spare), (mirror, spare), (owner, mirror), (owner, witness)][move_index % 4]
            cluster.run("move", "root", "--from", source, "--to", destination)
        guest.send_line("stop")
        guest.wait_for_success()

    subprocess.run(["nbdcopy", uri, image], check=True)
    subprocess.run(["/sbin/e2fsck", "-f", "-n", image], check=True)
    cluster.run("verify", "root")
