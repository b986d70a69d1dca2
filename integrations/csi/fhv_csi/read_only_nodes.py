"""Read-only raw targets of a writable device, which share its page cache (journal/decisions/csi-read-only-targets.md).

A read-only mount does not prevent writes to a device. But Linux lets no process, not even one of root, open a file for
writing whose owner is invalid. No system call sets such an owner, so the device node is in a small file system image.
"""

import os
import tempfile
from pathlib import Path

from fhv_csi import mounts
from fhv_csi.commands import run_program
from fhv_csi.protocol import CsiError, StatusCode

INVALID_USER_ID = 0xFFFFFFFF
IMAGE_SIZE = "128k"


def bind_read_only_node(device_path: str, target: str) -> None:
    """The image and its loop device are freed when `target` is unmounted."""
    name = Path(device_path).name  # reservations.list_bound_names finds the target by it.
    device = os.stat(device_path)
    with tempfile.TemporaryDirectory(prefix="fhv-csi-", dir="/run") as directory:
        image_path, script_path, mount_path = (Path(directory, entry) for entry in ("image", "script", "mount"))
        script_path.write_text(f"mknod {name} b {os.major(device.st_rdev)} {os.minor(device.st_rdev)}\n"
                               f"set_inode_field {name} mode {device.st_mode | 0o060:#x}\n"
                               f"set_inode_field {name} uid {INVALID_USER_ID:#x}\n")
        run_program("mke2fs", "-q", "-t", "ext2", "-b", "1024", "-N", "16", str(image_path), IMAGE_SIZE)
        errors = run_program("debugfs", "-w", "-f", str(script_path), str(image_path)).stderr.strip()
        mount_path.mkdir()
        run_program("mount", "--types", "ext4", "--options", "loop,ro", "--", str(image_path), str(mount_path))
        try:
            node_path = mount_path / name
            # The exit status of debugfs does not show a failed command.
            if not os.access(node_path, os.R_OK) or os.access(node_path, os.W_OK):
                raise CsiError(StatusCode.INTERNAL, f"cannot create a read-only node for {device_path}: {errors}")
            mounts.bind_path(str(node_path), target, ["ro"])
        finally:
            mounts.unmount_path(str(mount_path))
