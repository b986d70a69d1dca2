"""The Proxmox VE storage plugin, on hosts that are QEMU guests. proxmox/PVE replaces Proxmox's base class."""

import pytest

from harness.client_host import CLUSTER_DIRECTORY, ClientHost
from harness.environment import REPOSITORY

pytestmark = pytest.mark.root

PERL = f"perl -I {REPOSITORY}/integrations/proxmox -I {REPOSITORY}/tests/integration/proxmox"
DEVICE = "/dev/fhv/store/vm-103-disk-0"
READ_BLOCK = f"dd if={DEVICE} bs=4k count=1 iflag=direct status=none | tr -d '\\0'"
# Like Proxmox's unit, it follows the storage, and its stop has no timeout.
HA_SERVICE = """
[Unit]
DefaultDependencies=no
Wants=pve-storage.target
After=pve-storage.target
[Service]
ExecStart=/bin/sleep infinity
ExecStop=/bin/sh -c 'touch /run/stopping; until [ -e /run/finished ]; do sleep 0.1; done'
TimeoutStopSec=infinity
"""


def format_call(method, retry_timeout=None):
    option = f', "fhv-retry-timeout" => "{retry_timeout}"' if retry_timeout else ""
    configuration = f'{{"fhv-prefix" => "pve", "fhv-cluster" => "{CLUSTER_DIRECTORY}"{option}}}'
    return f"""{PERL} -MFhvPlugin -e '
        PVE::Storage::Custom::FhvPlugin->{method}("store", {configuration}, "vm-103-disk-0")'"""


def call_plugin(host, method, launcher="", expected_status=0):
    host.run(f"{launcher} {format_call(method)}", expected_status=expected_status)


def write_block(host, text):
    host.run(f"printf {text} | dd of={DEVICE} bs=4k conv=sync oflag=direct status=none")


def test_images_snapshots_templates_and_a_migration(cluster):
    cluster.create_volume("other.vm-100-disk-5", size="1M")
    with ClientHost(cluster) as source, ClientHost(cluster) as destination:
        output = source.run(f"{PERL} -T {REPOSITORY}/tests/integration/proxmox/plugin.t $FHV_CLUSTER $PATH",
                            timeout=1200)
        assert "not ok" not in output and "\n1.." in output

        # A live migration activates the image on the destination while the source still writes.
        call_plugin(destination, "activate_volume")
        assert destination.run(READ_BLOCK) == "template"
        cluster.run("drain", "--node", cluster.get_volume("pve.vm-103-disk-0")["owner"])
        write_block(source, "source")
        assert destination.run(READ_BLOCK) == "source"
        cluster.run("snapshot", "create", "pve.vm-103-disk-0@kept")
        call_plugin(destination, "free_image", expected_status=None)  # The source has the disk open.
        assert "kept" in cluster.run("snapshot", "list", "pve.vm-103-disk-0").stdout
        call_plugin(destination, "activate_volume")
        call_plugin(source, "deactivate_volume")
        write_block(destination, "destination")
        source.run(f"test ! -L {DEVICE}")
        assert destination.run(READ_BLOCK) == "destination"
        call_plugin(destination, "free_image")
    assert [volume["name"] for volume in cluster.scan()["volumes"]] == ["other.vm-100-disk-5"]


def test_activation_replaces_a_fenced_device(cluster):
    cluster.create_volume("pve.vm-103-disk-0", size="1M")
    with ClientHost(cluster) as host:
        call_plugin(host, "activate_volume")
        cluster.run("attachment", "reset", "pve.vm-103-disk-0")
        assert "is fenced" in host.run("fhv map pve.vm-103-disk-0", expected_status=3)
        call_plugin(host, "activate_volume")
        write_block(host, "content")
        assert host.run(READ_BLOCK) == "content"


def test_failed_writeback_of_a_fenced_device_stops_no_activation(cluster):
    cluster.create_volume("pve.vm-103-disk-0", size="1M")
    with ClientHost(cluster) as host:
        call_plugin(host, "activate_volume")
        write_block(host, "old")
        cluster.run("attachment", "reset", "pve.vm-103-disk-0")
        host.run(f"printf bad | dd of={DEVICE} status=none")  # The close ignores the error of its writeback.
        call_plugin(host, "activate_volume")
        assert host.run(READ_BLOCK) == "old"
        write_block(host, "new")


def test_activation_of_an_unavailable_image_does_not_trust_its_device(cluster):
    volume = cluster.create_volume("pve.vm-103-disk-0", size="1M")
    with ClientHost(cluster) as host:
        call_plugin(host, "activate_volume")
        cluster.run("verb", "detach", volume["name"], "--node", volume["owner"], "--generation", volume["generation"])
        assert "may be fenced" in host.run(format_call("activate_volume", "1s"), expected_status=None)


def start_systemd(host):
    """Returns the prefix of a command that runs beside it. Its units are in /run/units."""
    init_pid = host.run("""
        mkdir /run/units; printf '[Unit]\\nDefaultDependencies=no\\n' >/run/units/empty.target
        mount -t cgroup2 none /sys/fs/cgroup
        SYSTEMD_UNIT_PATH=/run/units container=test unshare --pid --fork --mount-proc \\
            /lib/systemd/systemd --unit=empty.target >/dev/null 2>&1 &
        until [ -e /run/systemd/private ]; do sleep 0.1; done; pgrep --parent $!""")
    host.run("ip address del 127.0.0.1/8 dev lo")  # systemd has added it, and it hides the cluster.
    return f"nsenter --target {init_pid} --pid --mount --root"


def test_activation_succeeds_while_the_ha_service_waits_for_its_worker(cluster):
    cluster.create_volume("pve.vm-103-disk-0", size="1M")
    with ClientHost(cluster) as host:
        launcher = start_systemd(host)
        host.run(f"cp /run/units/empty.target /run/units/pve-storage.target;"
                 f"cat >/run/units/pve-ha-lrm.service <<'END'{HA_SERVICE}END")
        host.run(f"""{launcher} systemctl start pve-ha-lrm; {launcher} systemctl --no-block restart pve-ha-lrm
            until [ -e /run/stopping ]; do sleep 0.1; done""")
        host.run(f"{launcher} {format_call('activate_volume')}; touch /run/finished", timeout=120)
        write_block(host, "content")
        assert ".scope" in host.run(f"{launcher} systemctl show --property After pve-storage.target")


def test_device_outlasts_the_service_that_has_activated_it(cluster):
    cluster.create_volume("pve.vm-103-disk-0", size="1M")
    with ClientHost(cluster) as host:
        systemd_run = f"{start_systemd(host)} systemd-run"
        call_plugin(host, "activate_volume", f"{systemd_run} --unit=daemon --setenv=PATH -p Type=oneshot "
                                             "-p DefaultDependencies=no")
        assert '"server_pid":null' not in host.run("fhv device list --json")
        write_block(host, "content")
        assert host.run(READ_BLOCK) == "content"


def test_snapshot_that_another_host_has_left_mapped_is_deleted(cluster):
    disk = "pve.vm-103-disk-0"
    cluster.create_volume(disk, size="1M")
    cluster.run("snapshot", "create", f"{disk}@daily")
    configuration = f'{{"fhv-prefix" => "pve", "fhv-cluster" => "{CLUSTER_DIRECTORY}"}}'
    plugin = f"{PERL} -MFhvPlugin -e 'PVE::Storage::Custom::FhvPlugin"
    activation = f"""{plugin}->activate_volume("store", {configuration}, "vm-103-disk-0", "daily")'"""
    with ClientHost(cluster) as host, ClientHost(cluster) as other_host:
        other_host.run(activation)
        host.run(f"""{plugin}->volume_snapshot_delete({configuration}, "store", "vm-103-disk-0", "daily")'""")
        call_plugin(host, "activate_volume")
        write_block(host, "newer")
        cluster.run("snapshot", "create", f"{disk}@daily")
        other_host.run(activation)
        assert other_host.run(READ_BLOCK.replace(DEVICE, f"{DEVICE}@daily")) == "newer"
