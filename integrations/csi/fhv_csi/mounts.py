"""The machine's mounts and file systems."""

import json
import os
import subprocess
from typing import Any

from fhv_csi.commands import run_program
from fhv_csi.protocol import CsiError, StatusCode

SIGNATURE_AREA_SIZE = 8 << 20  # At each end of a device. LUKS has the last one that blkid reads, at 4 MiB.


def find_mount(path: str) -> Any:
    """Returns `source`, `fstype` and `options` of the topmost mount at `path`, or None. It reads only the kernel's
    table, so a file system that hangs cannot block it."""
    directory, name = os.path.split(path.rstrip("/"))
    resolved_path = os.path.join(os.path.realpath(directory), name)
    output = run_program("findmnt", "--json", "--list", "--nocanonicalize", "--nofsroot", "--output",
                         "SOURCE,FSTYPE,OPTIONS", "--mountpoint", resolved_path, allowed_statuses=(0, 1)).stdout
    return json.loads(output)["filesystems"][-1] if output.strip() else None


def is_mount_read_only(mount: Any) -> bool:
    return "ro" in mount["options"].split(",")


def unmount_path(path: str) -> None:
    while find_mount(path):
        run_program("umount", "--", path)


def bind_path(source: str, target: str, options: list[str]) -> None:
    run_program("mount", "--options", ",".join(["bind", *options]), "--", source, target)


def get_device_size(path: str) -> int:
    with open(path, "rb") as device:
        return os.lseek(device.fileno(), 0, os.SEEK_END)


def probe_signatures(device_path: str) -> subprocess.CompletedProcess[str]:
    """blkid has the same exit status for a read error as for an empty device, so it gets a sparse copy, and a read
    error is raised here."""
    size = get_device_size(device_path)
    with open(device_path, "rb") as device, open(os.memfd_create("signatures"), "wb") as copy:
        for offset in (0, max(size - SIGNATURE_AREA_SIZE, 0)):
            device.seek(offset)
            copy.seek(offset)
            copy.write(device.read(SIGNATURE_AREA_SIZE))
        copy.flush()
        return run_program("blkid", "--probe", "--output", "export", f"/proc/{os.getpid()}/fd/{copy.fileno()}",
                           allowed_statuses=(0, 2))


def prepare_file_system(device_path: str, file_system: str, is_read_only: bool) -> None:
    """Formats a device that has no signature, and refuses one that has another."""
    probe = probe_signatures(device_path)
    signature = dict(line.split("=", 1) for line in probe.stdout.splitlines())
    if signature.get("TYPE") == file_system:
        return
    if probe.returncode == 0 or is_read_only:
        content = signature.get("TYPE") or signature.get("PTTYPE") or "no file system"
        raise CsiError(StatusCode.FAILED_PRECONDITION, f"{device_path} has {content}; expected {file_system}")
    run_program(f"mkfs.{file_system}", "-q", device_path)


def grow_file_system(path: str) -> None:
    mount = find_mount(path)
    if mount["fstype"] == "xfs":
        run_program("xfs_growfs", path)
    else:
        run_program("resize2fs", mount["source"])
