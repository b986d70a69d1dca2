"""The node service. It keeps no state, and the servers of its devices and mounts outlast it."""

import errno
import os
import subprocess
import threading
import time
from pathlib import Path
from typing import Any

from fhv_csi import mounts, reservations
from fhv_csi.capabilities import DEFAULT_FILE_SYSTEM, check_capability, has_read_only_flag, is_read_only
from fhv_csi.commands import Fhv, check_volume_id, parse_reply, run_program
from fhv_csi.protocol import CsiError, Message, Reply, StatusCode, format_capabilities, parse_map
from fhv_csi.read_only_nodes import bind_read_only_node

STAGE_UNSTAGE_VOLUME, GET_VOLUME_STATS, EXPAND_VOLUME = 1, 2, 3
BYTES_UNIT, INODES_UNIT = 1, 2

NODE_ID_PREFIX = "csi/"
HOLDER_KEY = "holder"
TREE_FILE_SYSTEM = "fuse.fhv"
GROWTH_TIMEOUT_SECONDS = 30


def is_disconnected(path: str) -> bool:
    """True if the server of the FUSE mount at `path` has ended."""
    try:
        os.statvfs(path)
    except OSError as error:
        return error.errno in (errno.ENOTCONN, errno.ECONNABORTED)
    return False


def check_mounted(path: str) -> None:
    if not mounts.find_mount(path):
        raise CsiError(StatusCode.NOT_FOUND, f"no volume is mounted at {path!r}")


class Node:
    def __init__(self, fhv: Fhv, node_name: str, retry_timeout: str) -> None:
        self.fhv = fhv
        self.node_id = NODE_ID_PREFIX + node_name
        self.retry_option = f"--retry-timeout={retry_timeout}"

    def node_get_capabilities(self, _: Message) -> Reply:
        return format_capabilities(STAGE_UNSTAGE_VOLUME, GET_VOLUME_STATS, EXPAND_VOLUME)

    def node_get_info(self, _: Message) -> Reply:
        return {"node_id": self.node_id}

    def node_stage_volume(self, request: Message) -> Reply:
        capability = request.volume_capability
        kind = self.fhv.get_volume(request.volume_id)["kind"]
        check_capability(kind, capability)
        if kind == "file":
            self.stage_tree(request.volume_id, request.staging_target_path)
            return {}
        device_path = self.map_disk(request, is_read_only(capability))
        if capability.HasField("mount"):
            self.mount_disk(device_path, request.staging_target_path, capability)
        return {}

    def stage_tree(self, volume_id: str, path: str) -> None:
        if mounts.find_mount(path) and is_disconnected(path):
            run_program("umount", "--lazy", "--", path)
        if mount := mounts.find_mount(path):
            if mount["fstype"] != TREE_FILE_SYSTEM:
                raise CsiError(StatusCode.ALREADY_EXISTS, f"{mount['source']} is mounted at {path!r}")
            return
        server = subprocess.Popen(self.fhv.format_command("mount", volume_id, os.path.abspath(path), self.retry_option),
                                  stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True, start_new_session=True)
        threading.Thread(target=server.wait, daemon=True).start()
        assert server.stdout
        with server.stdout:
            parse_reply(server.stdout.readline())

    def map_disk(self, request: Message, is_device_read_only: bool) -> str:
        """Returns the path of the device, which may exist already."""
        option = "--read-only"
        if not is_device_read_only:
            holder = parse_map(request.publish_context).get(HOLDER_KEY)
            if not holder:
                raise CsiError(StatusCode.FAILED_PRECONDITION,
                               f"publish_context lacks '{HOLDER_KEY}', so the disk is not published for writing")
            self.remove_superseded_device(request.volume_id, holder)
            option = f"--exclusive={holder}"
        reply = self.fhv.run_command("map", request.volume_id, self.retry_option, option)
        if not reply.get("is_verified", True):
            raise CsiError(StatusCode.UNAVAILABLE,
                           f"volume '{request.volume_id}' is unavailable, so {reply['device']} may be fenced")
        return str(reply["device"])

    def check_raw_targets(self, volume_id: str, is_device_read_only: bool) -> None:
        """Each device has its own page cache, so a read-only one would miss the writes to the writable one."""
        bound_names = reservations.list_bound_names()
        for device in self.list_devices(volume_id):
            if device["is_read_only"] != is_device_read_only and Path(device["device"]).name in bound_names:
                raise CsiError(StatusCode.FAILED_PRECONDITION,
                               f"raw disk '{volume_id}' has a target with another access mode on this host, through "
                               f"{device['device']}")

    def list_devices(self, volume_id: str) -> list[Any]:
        return [device for device in self.fhv.run_command("device", "list")["devices"]
                if device["name"] == volume_id and device["cluster"] == self.fhv.cluster_directory]

    def remove_superseded_device(self, volume_id: str, holder: str) -> None:
        """A forced detachment leaves a fenced device, which a kubelet does not unstage while another pod waits."""
        for device in self.list_devices(volume_id):
            if device["holder"] in (None, holder):
                continue
            attachment = self.fhv.run_command("attachment", "show", volume_id)
            if attachment["holder"] != holder or attachment["second_holder"]:
                raise CsiError(StatusCode.FAILED_PRECONDITION, f"{holder!r} is not the only holder of '{volume_id}'")
            reservations.reserve_device_number(device["device"])
            self.fhv.run_command("unmap", device["device"], "--force")

    def is_unmapped_device(self, path: str) -> bool:
        return path.startswith("/dev/nbd") and all(
            device["device"] != path for device in self.fhv.run_command("device", "list")["devices"])

    def mount_disk(self, device_path: str, path: str, capability: Message) -> None:
        mount = mounts.find_mount(path)
        if mount and mount["source"] != device_path and self.is_unmapped_device(mount["source"]):
            mount = None  # The new mount covers it, so that the volume stays staged if this call fails.
        if mount and mount["source"] != device_path:
            raise CsiError(StatusCode.ALREADY_EXISTS, f"{mount['source']} is mounted at {path!r}")
        if not mount:
            file_system = capability.mount.fs_type or DEFAULT_FILE_SYSTEM
            mounts.prepare_file_system(device_path, file_system, is_read_only(capability))
            # A clone has the UUID of its source.
            options = [*(["nouuid"] if file_system == "xfs" else []), *capability.mount.mount_flags]
            if is_read_only(capability):
                options.append("ro")
            run_program("mount", "--types", file_system, "--options", ",".join(["defaults", *options]), "--",
                        device_path, path)
        if not mounts.is_mount_read_only(mounts.find_mount(path)):
            mounts.grow_file_system(path)  # A clone can be larger than its source.

    def restart_server(self, device: Any) -> None:
        """`fhv map` refuses a fenced device, but leaves it a server."""
        options = ["--read-only"] if device["is_read_only"] else []
        if device["holder"]:
            options.append(f"--exclusive={device['holder']}")
        self.fhv.run_command("map", device["name"], self.retry_option, *options,
                             ignored_status=StatusCode.FAILED_PRECONDITION)

    def node_unstage_volume(self, request: Message) -> Reply:
        devices = self.list_devices(request.volume_id)
        # The unmounting and the unmapping both write the page cache back.
        for device in devices:
            if device["server_pid"] is None:
                self.restart_server(device)
        mounts.unmount_path(request.staging_target_path)
        reservations.release_unbound_numbers()
        for device in devices:
            self.fhv.run_command("unmap", device["device"])
        return {}

    def node_publish_volume(self, request: Message) -> Reply:
        check_volume_id(request.volume_id)
        capability, staging_path, target = request.volume_capability, request.staging_target_path, request.target_path
        if not staging_path:
            raise CsiError(StatusCode.FAILED_PRECONDITION, "NodePublishVolume requires staging_target_path")
        is_target_read_only = request.readonly or is_read_only(capability) or has_read_only_flag(capability)
        if mounts.find_mount(target) and is_disconnected(target):
            mounts.unmount_path(target)
        mount = mounts.find_mount(target)
        if mount and mounts.is_mount_read_only(mount) != is_target_read_only:
            raise CsiError(StatusCode.ALREADY_EXISTS, f"{target!r} is mounted with {mount['options']}")
        if capability.HasField("block"):
            self.publish_raw_disk(request)
            return {}
        self.renew_staged_mount(request)
        if mount and mounts.is_same_file(staging_path, target):
            return {}
        mounts.unmount_path(target)
        Path(target).mkdir(exist_ok=True)
        options = [*capability.mount.mount_flags, *(["ro"] if is_target_read_only else [])]
        mounts.bind_path(staging_path, target, options)
        return {}

    def publish_raw_disk(self, request: Message) -> None:
        """Every target gets the staged device, since a kubelet passes each pod's own `readonly`."""
        target, is_device_read_only = request.target_path, is_read_only(request.volume_capability)
        self.check_raw_targets(request.volume_id, is_device_read_only)
        device_path = self.map_disk(request, is_device_read_only)
        if mounts.find_mount(target) and os.stat(target).st_rdev == os.stat(device_path).st_rdev:
            return
        mounts.unmount_path(target)
        Path(target).touch()
        if request.readonly and not is_device_read_only:
            bind_read_only_node(device_path, target)
        else:
            mounts.bind_path(device_path, target, ["ro"] if is_device_read_only else [])

    def renew_staged_mount(self, request: Message) -> None:
        """The server of a tree may have ended, and the device of a disk may belong to an earlier publication."""
        capability, path = request.volume_capability, request.staging_target_path
        mount = mounts.find_mount(path)
        if mount and mount["fstype"] != TREE_FILE_SYSTEM:
            device_path = self.map_disk(request, is_read_only(capability))
            if mount["source"] != device_path:
                self.mount_disk(device_path, path, capability)
        elif mount or self.fhv.get_volume(request.volume_id)["kind"] == "file":
            self.stage_tree(request.volume_id, path)  # An earlier call may have failed to replace a dead mount.
        else:
            raise CsiError(StatusCode.FAILED_PRECONDITION, f"no volume is staged at {path!r}")

    def node_unpublish_volume(self, request: Message) -> Reply:
        mounts.unmount_path(request.target_path)
        reservations.release_unbound_numbers()
        target = Path(request.target_path)
        if target.is_dir():
            target.rmdir()
        else:
            target.unlink(missing_ok=True)
        return {}

    def node_get_volume_stats(self, request: Message) -> Reply:
        path = request.volume_path
        check_mounted(path)
        if Path(path).is_block_device():
            return {"usage": [{"unit": BYTES_UNIT, "total": mounts.get_device_size(path)}]}
        usage = os.statvfs(path)
        return {"usage": [
            {"unit": BYTES_UNIT, "total": usage.f_blocks * usage.f_frsize, "available": usage.f_bavail * usage.f_frsize,
             "used": (usage.f_blocks - usage.f_bfree) * usage.f_frsize},
            {"unit": INODES_UNIT, "total": usage.f_files, "available": usage.f_favail,
             "used": usage.f_files - usage.f_ffree}]}

    def node_expand_volume(self, request: Message) -> Reply:
        path = request.volume_path
        check_mounted(path)
        mount = mounts.find_mount(path)
        if mount["fstype"] == TREE_FILE_SYSTEM:
            return {}
        is_device = Path(path).is_block_device()
        required = request.capacity_range.required_bytes
        deadline = time.monotonic() + GROWTH_TIMEOUT_SECONDS
        while (size := mounts.get_device_size(path if is_device else mount["source"])) < required:
            if time.monotonic() > deadline:
                raise CsiError(StatusCode.UNAVAILABLE, f"the device has {size} bytes; expected {required}")
            time.sleep(0.1)
        if not is_device:
            mounts.grow_file_system(path)
        return {"capacity_bytes": size}
