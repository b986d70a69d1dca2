"""The installation guide and the recipes, followed on two Debian machines that run systemd."""

import re

import pytest

from harness import REPOSITORY
from harness.debian_host import DebianHost

pytestmark = [pytest.mark.large, pytest.mark.root]

CREATE_CLUSTER = """
fhv cluster init --orchestrator-address 127.0.0.1:7480
port=7400
for name in a1 b1 c1; do fhv cluster add-node $name --address storage:$((port++)) --rack ${name%1} --host $name; done
mkfs.ext4 -q -m 0 -L fhv-a1 /dev/vdb
udevadm settle
mkdir /var/lib/fhv/a1
echo '/dev/disk/by-label/fhv-a1 /var/lib/fhv/a1 ext4 nofail 0 2' >>/etc/fstab
systemctl daemon-reload && mount /var/lib/fhv/a1
systemctl enable --now fhv-node@{a1,b1,c1} fhv-orchestrator
fhv cluster check
for unit in fhv-node@a1 fhv-orchestrator; do
  test "$(stat --format %U /proc/$(systemctl show -P MainPID $unit))" = fhv
done
ls -l /proc/$(systemctl show -P MainPID fhv-node@a1)/fd | grep io_uring
man fhv | grep 'rotate-secret'

fhv volume create vm1-root --kind block --size 1G --owner a1 --mirror b1
fhv volume create photos --kind bucket --owner a1
fhv volume create shared --kind file --owner a1
fhv export set shared 10.1.0.2,no_root_squash
fhv credential create hv17 --volume vm1-root --volume shared --output hv17
rsync -a --chown=fhv:fhv hv17/ root@hv17:/etc/fhv/
fhv key create --volume photos --json |
  jq -r '"export AWS_ACCESS_KEY_ID=\\(.access_key) AWS_SECRET_ACCESS_KEY=\\(.secret_key)"' | ssh hv17 'cat >key'
echo 'GATEWAY_OPTIONS="--listen 10.1.0.1:80 --retry-timeout 60s"' >/etc/default/fhv-gateway-s3
echo 'GATEWAY_OPTIONS="--listen 10.1.0.1:2049 --retry-timeout 60s"' >/etc/default/fhv-gateway-nfs
systemctl enable --now fhv-gateway@{s3,nfs}
"""

# 16-bit code that increments a counter and writes it to sector 1 through the BIOS, until a write fails.
BOOT_CODE = bytes.fromhex("31c0 8ec0 8ed8  ff060080 b80103 bb0080 b90200 ba8000 cd13 73ec  ebfe")
BOOT_SECTOR = BOOT_CODE.ljust(510) + b"\x55\xaa"
EXPORT = "'nbd+unix:///vm1-root?socket=/run/fhv-nbd/socket'"

START_GUEST = f"""
echo 'GATEWAY_OPTIONS="--listen unix:/run/fhv-nbd/socket --retry-timeout 60s"' >/etc/default/fhv-gateway-nbd
systemctl enable --now fhv-gateway@nbd
qemu-img convert -n -f raw -O raw boot-sector {EXPORT}
usermod --append --groups fhv libvirt-qemu
virsh define domain.xml
virsh start vm1
fhv-refresh-disks vm1
"""

CHECK_PROGRESS = f"""
read_counter() {{ qemu-io -r -f raw -c 'read -v 512 2' {EXPORT} | head -1; }}
first=$(read_counter) && sleep 3 && second=$(read_counter) && test "$first" != "$second"
"""

FILE_CLIENTS = """
. ./key
export AWS_REGION=us-east-1 AWS_EC2_METADATA_DISABLED=true
bucket=":s3,provider=Other,env_auth,endpoint='http://10.1.0.1':photos"
mkdir -p /mnt/shared
mount -t nfs -o vers=3,proto=tcp,port=2049,mountport=2049,mountproto=tcp,nolock 10.1.0.1:/shared /mnt/shared
"""
WRITE_FILES = """
rclone sync /usr/share/doc/fhv "$bucket"
rsync -a /usr/share/doc/fhv/ /mnt/shared/copy
umount /mnt/shared
"""
CHECK_FILES = """
rclone check --download /usr/share/doc/fhv "$bucket"
diff -r /usr/share/doc/fhv /mnt/shared/copy
umount /mnt/shared
systemctl enable --now fhv-mount@shared
diff -r /usr/share/doc/fhv /mnt/shared/copy
systemctl kill --signal KILL fhv-mount@shared
while [ "$(systemctl show -P NRestarts fhv-mount@shared)" = 0 ]; do sleep 1; done
systemctl start fhv-mount@shared
runuser -u nobody -- diff -r /usr/share/doc/fhv /mnt/shared/copy
systemctl stop fhv-mount@shared
test -z "$(findmnt --types fuse.fhv)"
"""

UPGRADE = """
apt-get install --yes --reinstall ./fhv.deb
for name in a1 b1 c1; do
  fhv node maintenance $name
  systemctl restart fhv-node@$name
  fhv node maintenance $name --end
done
"""

REPLACE_HOST = """
fhv cluster add-node d1 --address storage:7403 --rack d --host d1
rsync -a /etc/fhv/cluster.toml root@hv17:/etc/fhv/
systemctl enable --now fhv-node@d1
fhv drain --node a1
systemctl disable --now fhv-node@a1
fhv cluster remove-node a1
rsync -a /etc/fhv/cluster.toml root@hv17:/etc/fhv/
"""

PURGE = """
fhv verify
apt-get purge --yes fhv
test -z "$(systemctl list-units --no-legend --state=running 'fhv-*')"
"""

IS_HEALTHY = """fhv scan --cluster /etc/fhv --json |
  jq -e '.unreachable == [] and [.volumes[].state] == ["attached", "attached", "attached"]'"""


def read_domain_definition():
    """Returns a libvirt domain for software emulation, with the disk of docs/reference/block.md."""
    disk = re.search(r"<disk .*?</disk>", (REPOSITORY / "docs/reference/block.md").read_text(), re.DOTALL)[0]
    return ("<domain type='qemu'><name>vm1</name><memory unit='MiB'>512</memory><os><type>hvm</type></os>"
            f"<devices>{disk}</devices></domain>")


def test_package_serves_every_recipe_through_an_upgrade_a_drain_and_a_reboot(package_file, tmp_path):
    (tmp_path / "domain.xml").write_text(read_domain_definition())
    (tmp_path / "boot-sector").write_bytes(BOOT_SECTOR)
    with DebianHost("storage", tmp_path) as storage, DebianHost("hv17", tmp_path) as hypervisor:
        def administer(script):
            storage.run_script(script)

        for host in (storage, hypervisor):
            host.wait_for_success("true")
            host.copy_file(package_file, "fhv.deb")
            host.run_script("apt-get install --yes ./fhv.deb")
        administer(CREATE_CLUSTER)
        for name in ("domain.xml", "boot-sector"):
            hypervisor.copy_file(tmp_path / name, name)
        hypervisor.run_script(START_GUEST + FILE_CLIENTS + WRITE_FILES)
        hypervisor.wait_for_success(CHECK_PROGRESS)

        hypervisor.run_script("systemctl restart fhv-gateway@nbd")
        hypervisor.wait_for_success(CHECK_PROGRESS)
        for script in (UPGRADE, REPLACE_HOST, "systemctl kill --signal KILL fhv-node@b1"):
            administer(script)
            storage.wait_for_success(IS_HEALTHY)
            hypervisor.wait_for_success(CHECK_PROGRESS)

        hypervisor.run_script("virsh destroy vm1")
        administer("touch /run/before-reboot; systemd-run --on-active=1 systemctl reboot")
        storage.wait_for_success(f"test ! -e /run/before-reboot && {IS_HEALTHY}")
        hypervisor.run_script(FILE_CLIENTS + CHECK_FILES)
        administer(PURGE)
