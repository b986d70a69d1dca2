"""The CSI driver, called as a container orchestrator calls it. Hosts that map disks are QEMU guests."""

import contextlib
import json
import os
import signal
import socket
import struct
import subprocess
from concurrent.futures import ThreadPoolExecutor, as_completed

import grpc
import pytest

from harness import wait_until
from harness.client_host import ClientHost
from harness.csi import DRIVER, SHARED, CsiClient, Driver, publish_volume, unpublish_volume
from harness.gateway import freeze_gateway
from harness.nbd_client import connect_export

from fhv_csi.commands import Fhv
from fhv_csi.controller import Controller
from fhv_csi.mounts import bind_path, find_mount, prepare_file_system
from fhv_csi.protocol import MESSAGE_CLASSES, AccessMode, CsiError
from fhv_csi.server import CallGuard

pytestmark = pytest.mark.root

MIB = 1 << 20
RAW = {"block": {}, "access_mode": {"mode": AccessMode.SINGLE_NODE_WRITER}}
EXT4 = {"mount": {}, "access_mode": {"mode": AccessMode.SINGLE_NODE_WRITER}}
XFS = {**EXT4, "mount": {"fs_type": "xfs"}}


@pytest.fixture
def driver(cluster):
    driver = Driver(cluster)
    yield driver
    driver.kill()
    for line in reversed(open("/proc/self/mounts").readlines()):
        if (path := line.split()[1]).startswith(f"{cluster.root}/"):
            subprocess.run(["umount", "--lazy", path])


@contextlib.contextmanager
def start_host(cluster, name):
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    with ClientHost(cluster, forwarded_ports=[port]) as host:
        host.run(f"{DRIVER} --socket /run/csi.sock --node-name {name} >/run/csi.log 2>&1 &"
                 f"socat TCP-LISTEN:{port},fork,reuseaddr UNIX-CONNECT:/run/csi.sock >/dev/null 2>&1 &"
                 "until grep -q Serving /run/csi.log; do sleep 0.2; done")
        host.csi = CsiClient(f"127.0.0.1:{port}")
        yield host


def test_tree_is_cloned_expanded_and_outlasts_a_drain_and_the_driver(cluster, driver):
    def publish_tree(volume_id):
        with contextlib.suppress(FileExistsError):
            (cluster.root / volume_id / "staging").mkdir(parents=True)
        publish_volume(driver, driver, volume_id, SHARED, cluster.root / volume_id)
        return cluster.root / volume_id / "target"

    tree = driver.create_volume("pvc-1", SHARED, 8 * MIB)
    target = publish_tree(tree)
    (target / "file").write_text("first")
    snapshot_id = driver.call("CreateSnapshot", source_volume_id=tree, name="snapshot ü").snapshot.snapshot_id
    driver.kill()
    cluster.run("drain", "--node", cluster.get_volume(tree)["owner"])
    (target / "file").write_text("second")
    driver.start()

    driver.call("ControllerExpandVolume", volume_id=tree, capacity_range={"required_bytes": 16 * MIB})
    assert driver.call("NodeGetVolumeStats", volume_id=tree, volume_path=str(target)).usage[0].total == 16 * MIB
    for content, source in [("first", {"snapshot": {"id": snapshot_id}}), ("second", {"volume": {"id": tree}})]:
        clone = driver.create_volume(content, SHARED, 16 * MIB, volume_content_source=source)
        assert (publish_tree(clone) / "file").read_text() == content
        unpublish_volume(driver, driver, clone, cluster.root / clone)
        driver.call("DeleteVolume", volume_id=clone)

    # A pod that starts after the mount's server has died gets a new mount.
    [server_pid] = subprocess.check_output(["pgrep", "--full", f"mount {tree} {cluster.root}"]).split()
    os.kill(int(server_pid), signal.SIGKILL)
    wait_until(lambda: not os.path.exists(target / "file"), "the mount to fail")
    assert (publish_tree(tree) / "file").read_text() == "second"
    # So does the repetition of a call that has removed the dead mount, and has then failed.
    subprocess.run(["umount", cluster.root / tree / "staging"], check=True)
    driver.call("NodeUnpublishVolume", volume_id=tree, target_path=str(target))
    driver.call("NodePublishVolume", volume_id=tree, volume_capability=SHARED, target_path=str(target),
                staging_target_path=str(cluster.root / tree / "staging"))
    assert (target / "file").read_text() == "second"

    driver.call("DeleteSnapshot", snapshot_id=snapshot_id)
    assert cluster.run_json("snapshot", "list", tree)["snapshots"] == []
    assert driver.get_failure("DeleteVolume", volume_id=tree) == "FAILED_PRECONDITION"


def test_statistics_of_an_unavailable_tree_block_one_thread(cluster, driver):
    def send_verb(verb):
        volume = cluster.get_volume(tree)
        cluster.run("verb", verb, tree, "--node", volume["owner"], "--generation", volume["generation"])

    def start_calls():
        return [executor.submit(driver.call, "NodeGetVolumeStats", volume_id=tree, volume_path=target)
                for _ in range(call_count)]

    call_count = 70
    tree, disk = driver.create_volume("tree", SHARED, 8 * MIB), driver.create_volume("disk", RAW, MIB)
    (cluster.root / "staging").mkdir()
    target = publish_volume(driver, driver, tree, SHARED, cluster.root)
    with ThreadPoolExecutor(call_count) as executor:
        send_verb("detach")
        try:
            calls = as_completed(start_calls(), timeout=60)
            assert {next(calls).exception().code().name for _ in range(call_count - 1)} == {"ABORTED"}
            driver.call("ControllerPublishVolume", volume_id=disk, node_id="csi/host", volume_capability=RAW)
        finally:
            send_verb("attach")
        assert next(calls).result().usage[0].total == 8 * MIB
        call_count = 4
        assert [call.result().usage[0].total for call in start_calls()] == [8 * MIB] * call_count


def test_record_of_a_dead_reader_keeps_no_snapshot_of_the_driver(cluster, driver):
    """A power loss during a clone leaves such a record, and Kubernetes can only repeat its request."""
    disk = driver.create_volume("disk", RAW, MIB)
    snapshot_id = driver.call("CreateSnapshot", source_volume_id=disk, name="own").snapshot.snapshot_id
    cluster.run("snapshot", "create", other_snapshot_id := f"{disk}@other")
    gateway = cluster.start_gateway("nbd", "--read-only")
    handles = {name: connect_export(gateway, name) for name in (snapshot_id, other_snapshot_id)}
    for name in handles:
        cluster.run("snapshot", "delete", name, expected_status=3)
    with freeze_gateway(gateway):
        for node in ("n0", "n1", "n2", "n3"):
            cluster.kill(node)
            cluster.start(node)
            wait_until(lambda: cluster.get_volume(disk)["state"] == "attached")
        gateway.kill()
    assert "may be frozen" in cluster.run("snapshot", "delete", snapshot_id, expected_status=3).stderr

    driver.call("DeleteSnapshot", snapshot_id=snapshot_id)
    assert driver.get_failure("DeleteSnapshot", snapshot_id=other_snapshot_id) == "FAILED_PRECONDITION"
    cluster.run("snapshot", "delete", other_snapshot_id, "--force")
    driver.call("DeleteVolume", volume_id=disk)


def test_invalid_requests_change_nothing(cluster, driver):
    disk = driver.create_volume("disk", RAW, MIB + 1)
    assert cluster.get_volume(disk)["size"] == MIB + 512
    cluster.create_volume("bucket", kind="bucket")
    disk_source = {"volume": {"id": disk}}
    for expected_status, fields in [
            ("INVALID_ARGUMENT", {"parameters": [{"key": "size", "value": "1"}]}),
            ("INVALID_ARGUMENT", {"volume_capabilities": [{**SHARED, "mount": None, "block": {}}]}),
            ("INVALID_ARGUMENT", {"volume_capabilities": [{**EXT4, "mount": {"fs_type": "btrfs"}}]}),
            ("INVALID_ARGUMENT", {"volume_capabilities": [SHARED], "volume_content_source": disk_source}),
            ("OUT_OF_RANGE", {"capacity_range": {"limit_bytes": MIB}, "volume_content_source": disk_source}),
            ("NOT_FOUND", {"volume_content_source": {"snapshot": {"id": "--help"}}}),
            ("ALREADY_EXISTS", {"name": "disk", "capacity_range": {"required_bytes": 2 * MIB}})]:
        request = {"name": "new", "volume_capabilities": [RAW], **fields}
        assert driver.get_failure("CreateVolume", **request) == expected_status
    assert driver.get_failure("DeleteVolume", volume_id="bucket") == "INVALID_ARGUMENT"
    driver.call("DeleteVolume", volume_id="--force")
    # Unpublishing a reader must not fence the disk's writers.
    driver.call("ControllerUnpublishVolume", volume_id=disk, node_id="csi/reader")
    assert cluster.run_json("attachment", "show", disk)["epoch"] == 0
    assert sorted(volume["name"] for volume in cluster.scan()["volumes"]) == ["bucket", disk]
    assert cluster.run_json("snapshot", "list", disk)["snapshots"] == []
    assert driver.socket_path.stat().st_mode & 0o077 == 0


def test_delayed_publication_does_not_readmit_a_fenced_holder(cluster):
    class DelayedFhv(Fhv):
        def run_command(self, *arguments, **options):
            reply = super().run_command(*arguments, **options)
            if arguments[:2] == ("attachment", "show"):
                publish_disk(Fhv, "csi/second")
            return reply

    def publish_disk(fhv_class, node_id):
        request = MESSAGE_CLASSES["ControllerPublishVolumeRequest"](volume_id="disk", node_id=node_id,
                                                                    volume_capability=RAW)
        controller = Controller(fhv_class(str(cluster.binary), str(cluster.directory)))
        return controller.controller_publish_volume(request)["publish_context"][0]["value"]

    cluster.run("volume", "create", "disk", "--kind", "block", "--size", "2G", "--shard-size", "1G")
    first_holder = publish_disk(Fhv, "csi/first")
    publish_disk(DelayedFhv, "csi/first")
    attachment = cluster.run_json("attachment", "show", "disk")
    assert attachment["holder"].startswith("csi/second/") and attachment["fenced_holders"] == [first_holder]


@pytest.mark.parametrize("method", ["publish", "unpublish"])
def test_delayed_call_does_not_fence_a_later_publication(cluster, method):
    class DelayedFhv(Fhv):
        def run_command(self, *arguments, **options):
            reply = super().run_command(*arguments, **options)
            if arguments[:2] == ("attachment", "show"):
                call_controller(Fhv, "publish", "csi/second")
            return reply

    def call_controller(fhv_class, method, node_id):
        request = MESSAGE_CLASSES["ControllerPublishVolumeRequest"](volume_id="disk", node_id=node_id,
                                                                    volume_capability=RAW)
        controller = Controller(fhv_class(str(cluster.binary), str(cluster.directory)))
        getattr(controller, f"controller_{method}_volume")(request)

    cluster.create_volume("disk", size="1M")
    if method == "unpublish":
        call_controller(Fhv, "publish", "csi/first")
    with pytest.raises(CsiError, match="have changed"):
        call_controller(DelayedFhv, method, "csi/first")
    assert cluster.run_json("attachment", "show", "disk")["holder"].startswith("csi/second/")


def test_unfinished_creation_is_not_reported_as_a_volume(cluster):
    class UnfinishedFhv(Fhv):
        """Reports a claim without a quorum as `fhv volume show` does."""

        def run_command(self, *arguments, **options):
            return {**super().run_command(*arguments, **options), "generation": 0, "state": "unknown"}

    cluster.create_volume("csi-clone", size="1M")
    request = MESSAGE_CLASSES["CreateVolumeRequest"](name="clone", volume_capabilities=[RAW])
    with pytest.raises(CsiError, match="has not finished") as failure:
        Controller(UnfinishedFhv(str(cluster.binary), str(cluster.directory))).create_volume(request)
    assert failure.value.code.name == "UNAVAILABLE"


def test_publications_of_one_volume_do_not_overlap():
    """One could bind the empty staging directory while the other replaces a dead mount."""
    guard = CallGuard()
    first, second = (MESSAGE_CLASSES["NodePublishVolumeRequest"](volume_id="tree", target_path=path) for path in "ab")
    with guard.admit_call("Node", "NodePublishVolume", first), pytest.raises(CsiError, match="in progress"):
        with guard.admit_call("Node", "NodePublishVolume", second):
            pass


def test_disk_with_a_read_error_near_its_end_is_not_formatted(tmp_path):
    image, device = tmp_path / "image", tmp_path / "device"
    subprocess.run(["mkfs.ext4", "-q", image, "64M"], check=True)
    content = image.read_bytes()
    device.touch()
    # blkid looks for a RAID signature in this sector before it looks for ext4.
    failing_file = {"driver": "blkdebug", "image": {"driver": "file", "filename": str(image)},
                    "inject-error": [{"event": "read_aio", "sector": (64 * MIB - 65536) // 512, "iotype": "read"}]}
    with subprocess.Popen(["setpriv", "--pdeathsig", "KILL", "qemu-storage-daemon", "--blockdev",
                           json.dumps({"driver": "raw", "node-name": "disk", "file": failing_file}), "--export",
                           f"fuse,id=disk,node-name=disk,mountpoint={device},writable=on"]) as daemon:
        try:
            wait_until(lambda: device.stat().st_size, "the export")
            with pytest.raises(OSError, match="Input/output error"):
                prepare_file_system(str(device), "ext4", is_read_only=False)
        finally:
            daemon.terminate()
    assert image.read_bytes() == content


def test_xfs_whose_creation_was_interrupted_is_formatted_again(tmp_path):
    def run_xfs_db(*commands):
        options = [f"-c{command}" for command in ("sb 0", *commands)]
        return subprocess.run(["xfs_db", "-x", "-F", *options, image], text=True, capture_output=True).stdout

    with (image := tmp_path / "image").open("wb") as file:
        file.truncate(320 * MIB)
    prepare_file_system(str(image), "xfs", is_read_only=False)
    identity = run_xfs_db("print uuid")
    prepare_file_system(str(image), "xfs", is_read_only=False)
    assert run_xfs_db("print uuid") == identity

    run_xfs_db("write inprogress 1")  # Only the last write of mkfs.xfs clears it.
    with pytest.raises(CsiError, match="has no file system"):
        prepare_file_system(str(image), "xfs", is_read_only=True)
    prepare_file_system(str(image), "xfs", is_read_only=False)
    assert run_xfs_db("print inprogress") == "inprogress = 0\n"
    image.unlink()


def create_ntfs_image(path, has_file_table):
    """Has what blkid examines, with the file table beyond the first and the last 8 MiB."""
    size, table_offset = 64 * MIB, 32 * MIB
    boot_sector = bytearray(512)
    struct.pack_into("<3s8sHB", boot_sector, 0, b"\xeb\x52\x90", b"NTFS    ", 512, 8)
    struct.pack_into("<QQQb", boot_sector, 40, size // 512 - 1, table_offset // 4096, 2, -10)
    with path.open("wb") as image:
        image.write(boot_sector)
        image.truncate(size)
        for index in range(4 if has_file_table else 0):
            image.seek(table_offset + 1024 * index)
            image.write(b"FILE")


@pytest.mark.parametrize("has_file_table, expected_content", [(True, "ntfs"), (False, "unknown data")])
def test_disk_whose_signature_is_confirmed_elsewhere_is_not_formatted(tmp_path, has_file_table, expected_content):
    """For blkid, a missing file table is the same as one that cannot be read."""
    create_ntfs_image(image := tmp_path / "image", has_file_table)
    content = image.read_bytes()
    with pytest.raises(CsiError, match=f"has {expected_content}"):
        prepare_file_system(str(image), "ext4", is_read_only=False)
    assert image.read_bytes() == content


def test_read_only_publication_keeps_the_flags_of_the_staged_mount(cluster, driver):
    (staging := cluster.root / "staging").mkdir()
    subprocess.run(["mount", "--types", "tmpfs", "--options", "nosuid,nodev,noexec", "tmpfs", staging], check=True)
    (target := cluster.root / "target").mkdir()
    bind_path(str(staging), str(target), ["ro"])
    assert {"ro", "nosuid", "nodev", "noexec"} <= set(find_mount(str(target))["options"].split(","))


@pytest.mark.parametrize("mount_flags", [["ro"], ["noatime,ro"]])
def test_publication_with_the_mount_flag_ro_is_repeatable(cluster, driver, mount_flags):
    tree = driver.create_volume("pvc-1", SHARED, 8 * MIB)
    (cluster.root / "staging").mkdir()
    target = publish_volume(driver, driver, tree, {**SHARED, "mount": {"mount_flags": mount_flags}}, cluster.root)
    assert os.statvfs(target).f_flag & os.ST_RDONLY
    assert driver.get_failure("NodePublishVolume", volume_id=tree, volume_capability=SHARED, target_path=target,
                              staging_target_path=f"{cluster.root}/staging") == "ALREADY_EXISTS"
    unpublish_volume(driver, driver, tree, cluster.root)


def test_frozen_host_cannot_write_once_its_disk_is_published_elsewhere(cluster, driver):
    disk = driver.create_volume("pvc-1", RAW, 16 * MIB)
    write_block = "printf {} | dd of=/run/disk/target bs=4k conv=sync oflag=direct status=none"
    read_block = "dd if=/run/disk/target bs=4k count=1 iflag=direct status=none | tr -d '\\0'"
    with start_host(cluster, "first") as first, start_host(cluster, "second") as second:
        for host in (first, second):
            host.run("mkdir -p /run/disk/staging")
        publish_volume(driver, first.csi, disk, RAW, "/run/disk")
        first.run(write_block.format("old"))
        first.run(f"(while {write_block.format('old')}; do :; done; touch /run/failed) >/dev/null 2>&1 &")
        first.guest.process.send_signal(signal.SIGSTOP)

        publish_volume(driver, second.csi, disk, RAW, "/run/disk")
        assert second.run(read_block) == "old"
        second.run(write_block.format("new"))
        first.guest.process.send_signal(signal.SIGCONT)
        first.run("until [ -e /run/failed ]; do sleep 0.1; done")
        assert second.run(read_block) == "new"

        # The late call for the first host leaves the second one writable.
        driver.call("ControllerUnpublishVolume", volume_id=disk, node_id="csi/first")
        second.run(write_block.format("last"))
        unpublish_volume(driver, second.csi, disk, "/run/disk")
        driver.call("ControllerPublishVolume", volume_id=disk, node_id="csi/first", volume_capability=RAW)
        first.run(write_block.format("old"), expected_status=1)
        assert first.run(read_block) == "last"
        unpublish_volume(driver, first.csi, disk, "/run/disk")
    driver.call("DeleteVolume", volume_id=disk)
    assert cluster.scan()["volumes"] == []


def test_publication_after_a_forced_detachment_replaces_the_fenced_mount(cluster, driver):
    def attach_disk():
        reply = driver.call("ControllerPublishVolume", volume_id=disk, node_id="csi/host", volume_capability=EXT4)
        return {"volume_id": disk, "volume_capability": EXT4, "publish_context": reply.publish_context,
                "staging_target_path": "/run/disk/staging", "target_path": "/run/disk/target"}

    disk = driver.create_volume("pvc-1", EXT4, 32 * MIB)
    with start_host(cluster, "host") as host:
        host.run("mkdir -p /run/disk/staging")
        old_request = attach_disk()
        target = publish_volume(driver, host.csi, disk, EXT4, "/run/disk")
        host.run(f"echo old > {target}/file; sync")
        driver.call("ControllerUnpublishVolume", volume_id=disk, node_id="csi/host")

        host.csi.call("NodePublishVolume", **attach_disk())
        assert host.csi.get_failure("NodePublishVolume", **old_request) == "FAILED_PRECONDITION"
        assert host.run(f"echo new | dd of={target}/other conv=fsync status=none; cat {target}/file") == "old"
        unpublish_volume(driver, host.csi, disk, "/run/disk")
        assert host.run("grep /run/disk /proc/mounts", expected_status=1) == ""


def test_xfs_grows_after_a_forced_detachment(cluster, driver):
    """The mount table then has the fenced device first for the staging path."""
    disk = driver.create_volume("pvc-1", XFS, 320 * MIB)
    common = {"volume_id": disk, "staging_target_path": "/run/staging", "volume_capability": XFS}
    size = {"required_bytes": 640 * MIB}
    with start_host(cluster, "host") as host:
        host.run("mkdir /run/staging")
        for _ in range(2):
            driver.call("ControllerUnpublishVolume", volume_id=disk, node_id="csi/host")
            reply = driver.call("ControllerPublishVolume", volume_id=disk, node_id="csi/host", volume_capability=XFS)
            host.csi.call("NodeStageVolume", publish_context=reply.publish_context, **common)
        host.csi.call("NodePublishVolume", publish_context=reply.publish_context, target_path="/run/target",
                      readonly=True, **common)
        driver.call("ControllerExpandVolume", volume_id=disk, capacity_range=size)
        host.csi.call("NodeExpandVolume", volume_id=disk, volume_path="/run/target", capacity_range=size,
                      staging_target_path="/run/staging")
        usage = host.csi.call("NodeGetVolumeStats", volume_id=disk, volume_path="/run/staging").usage[0]
        assert usage.total > 512 * MIB

        host.run("mount -o remount,ro /run/staging")
        assert host.csi.get_failure("NodeExpandVolume", volume_id=disk, volume_path="/run/staging",
                                    capacity_range=size) == "FAILED_PRECONDITION"


@pytest.mark.parametrize("capability", [RAW, EXT4], ids=["raw", "ext4"])
def test_disk_whose_server_and_supervisor_were_killed_is_unstaged(cluster, driver, capability):
    disk = driver.create_volume("pvc-1", capability, 32 * MIB)
    common = {"volume_id": disk, "staging_target_path": "/run/staging"}
    reply = driver.call("ControllerPublishVolume", volume_id=disk, node_id="csi/host", volume_capability=capability)
    with start_host(cluster, "host") as host:
        def list_devices():
            return json.loads(host.run("fhv device list --json"))["devices"]

        host.run("mkdir /run/staging")
        host.csi.call("NodeStageVolume", publish_context=reply.publish_context, volume_capability=capability, **common)
        host.run("echo cached > /run/staging/file")
        server_pid = list_devices()[0]["server_pid"]
        host.run(f"kill -KILL $(cut -d ' ' -f 4 /proc/{server_pid}/stat) {server_pid}")
        wait_until(lambda: list_devices()[0]["server_pid"] is None, "the server to end")
        host.csi.call("NodeUnstageVolume", **common)
        assert list_devices() == []
        if capability is EXT4:
            assert host.run(f"mount $(fhv map {disk} --read-only) /mnt 2>/dev/null; cat /mnt/file") == "cached"


def test_raw_targets_of_a_host_share_one_verified_device(cluster, driver):
    def check_reader(content):
        host.run(f"printf {content} | dd of=/run/writer conv=fsync status=none")
        assert host.run("head -c 3 /run/ro") == content
        assert "Permission denied" in host.run("printf bad | dd of=/run/ro conv=nocreat", expected_status=1)

    disk = driver.create_volume("disk", RAW, 8 * MIB)
    reply = driver.call("ControllerPublishVolume", volume_id=disk, node_id="csi/host", volume_capability=RAW)
    common = {"volume_id": disk, "volume_capability": RAW, "publish_context": reply.publish_context,
              "staging_target_path": "/run"}
    writer, reader = {**common, "target_path": "/run/writer"}, {**common, "target_path": "/run/ro", "readonly": True}
    with start_host(cluster, "host") as host:
        host.csi.call("NodeStageVolume", **common)
        host.csi.call("NodePublishVolume", **writer)
        host.csi.call("NodePublishVolume", **reader)
        loop_device = host.run("losetup --find --show /run/ro")  # A kubelet keeps each target open in this way.
        check_reader("old")
        host.csi.call("NodeUnpublishVolume", volume_id=disk, target_path="/run/writer")
        for request in (writer, reader):
            host.csi.call("NodePublishVolume", **request)
        check_reader("new")
        assert host.csi.call("NodeGetVolumeStats", volume_id=disk, volume_path="/run/ro").usage[0].total == 8 * MIB
        other_mode = {**RAW, "access_mode": {"mode": AccessMode.MULTI_NODE_READER_ONLY}}
        other_reader = {**common, "target_path": "/run/other", "volume_capability": other_mode}
        host.csi.call("NodeUnpublishVolume", volume_id=disk, target_path="/run/writer")
        assert host.csi.get_failure("NodePublishVolume", **other_reader) == "FAILED_PRECONDITION"
        host.run(f"losetup --detach {loop_device}")
        host.csi.call("NodeUnpublishVolume", volume_id=disk, target_path="/run/ro")
        wait_until(lambda: host.run("losetup --list; ls /run | grep fhv-csi- || true") == "", "the image's release")

        volume = cluster.get_volume(disk)
        cluster.run("verb", "detach", disk, "--node", volume["owner"], "--generation", volume["generation"])
        assert host.csi.get_failure("NodeStageVolume", **common) == "UNAVAILABLE"


def test_superseded_raw_target_does_not_reach_another_disk(cluster, driver):
    first, second = (driver.create_volume(name, RAW, 8 * MIB) for name in ("first", "second"))
    with start_host(cluster, "host") as host:
        host.run("mkdir -p /run/first/staging /run/second/staging")
        old_target = publish_volume(driver, host.csi, first, RAW, "/run/first")
        driver.call("ControllerUnpublishVolume", volume_id=first, node_id="csi/host")
        reply = driver.call("ControllerPublishVolume", volume_id=first, node_id="csi/host", volume_capability=RAW)
        host.csi.call("NodeStageVolume", volume_id=first, volume_capability=RAW, publish_context=reply.publish_context,
                      staging_target_path="/run/first/staging")
        host.csi.call("NodeUnpublishVolume", volume_id=first, target_path="/run/first/other")
        publish_volume(driver, host.csi, second, RAW, "/run/second")

        host.run(f"echo old | dd of={old_target} conv=sync,nocreat oflag=direct", expected_status=1)
        host.csi.call("NodeUnpublishVolume", volume_id=first, target_path=old_target)
        wait_until(lambda: host.run("losetup --list") == "", "the release of the device number")


@pytest.mark.parametrize("capability", [EXT4, pytest.param(XFS, marks=pytest.mark.large)], ids=["ext4", "xfs"])
def test_disk_is_formatted_once_expanded_and_cloned(cluster, driver, capability):
    def get_total_size(volume_id, path):
        return host.csi.call("NodeGetVolumeStats", volume_id=volume_id, volume_path=path).usage[0].total

    disk = driver.create_volume("pvc-1", capability, 320 * MIB)
    with start_host(cluster, "host") as host:
        host.run("mkdir -p /run/disk/staging /run/clone/staging")
        target = publish_volume(driver, host.csi, disk, capability, "/run/disk")
        host.run(f"echo content > {target}/file; sync")
        size = {"required_bytes": 640 * MIB}
        assert driver.call("ControllerExpandVolume", volume_id=disk, capacity_range=size).node_expansion_required
        host.csi.call("NodeExpandVolume", volume_id=disk, volume_path=target, capacity_range=size)
        assert 512 * MIB < get_total_size(disk, target) <= 640 * MIB

        clone = driver.create_volume("pvc-2", capability, 1024 * MIB, volume_content_source={"volume": {"id": disk}})
        clone_target = publish_volume(driver, host.csi, clone, capability, "/run/clone")
        assert host.run(f"cat {clone_target}/file") == "content"
        assert get_total_size(clone, clone_target) > 896 * MIB
        unpublish_volume(driver, host.csi, clone, "/run/clone")

        with pytest.raises(grpc.RpcError, match="; expected (xfs|ext4)"):
            publish_volume(driver, host.csi, clone, XFS if capability is EXT4 else EXT4, "/run/clone")
        for volume_id, directory in [(clone, "/run/clone"), (disk, "/run/disk")]:
            unpublish_volume(driver, host.csi, volume_id, directory)
            driver.call("DeleteVolume", volume_id=volume_id)
        assert host.run("fhv device list --json") == '{"devices":[]}'
