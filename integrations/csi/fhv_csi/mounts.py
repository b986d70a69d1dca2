"""The machine's mounts and file systems."""

import json
import os
from typing import Any

from fhv_csi.commands import run_program
from fhv_csi.protocol import CsiError, StatusCode

SIGNATURE_AREA_SIZE = 8 << 20  # At each end of a device. LUKS has the last one that blkid reads, at 4 MiB.
SECTOR_SIZE = 512
XFS_IN_PROGRESS_OFFSET = 126  # Of sb_inprogress in the superblock.


def find_mount(path: str) -> Any:
    """Returns `source`, `fstype`, `options`, `vfs-options` and `fs-options` of the topmost mount at `path`, or None.
    It reads only the kernel's table, so a file system that hangs cannot block it."""
    directory, name = os.path.split(path.rstrip("/"))
    resolved_path = os.path.join(os.path.realpath(directory), name)
    output = run_program("findmnt", "--json", "--list", "--nocanonicalize", "--nofsroot", "--output",
                         "SOURCE,FSTYPE,OPTIONS,VFS-OPTIONS,FS-OPTIONS", "--mountpoint", resolved_path,
                         allowed_statuses=(0, 1)).stdout
    return json.loads(output)["filesystems"][-1] if output.strip() else None


def is_mount_read_only(mount: Any) -> bool:
    return "ro" in mount["options"].split(",")


def is_same_file(path: str, other_path: str) -> bool:
    try:
        return os.path.samefile(path, other_path)
    except OSError:  # XFS reports an error once its device has failed.
        return False


def unmount_path(path: str) -> None:
    while find_mount(path):
        run_program("umount", "--", path)


def bind_path(source: str, target: str, options: list[str]) -> None:
    """Any option replaces the flags that the bind mount inherits, such as nosuid, so they are stated again."""
    source_mount = find_mount(source)
    flags = [flag for flag in source_mount["vfs-options"].split(",") if flag != "rw"] if source_mount else []
    run_program("mount", "--options", ",".join(["bind", *flags, *options]), "--", source, target)


def get_device_size(path: str) -> int:
    with open(path, "rb") as device:
        return os.lseek(device.fileno(), 0, os.SEEK_END)


def probe_signatures(path: str) -> str | None:
    probe = run_program("blkid", "--probe", "--output", "export", path, allowed_statuses=(0, 2))
    signature = dict(line.split("=", 1) for line in probe.stdout.splitlines())
    return signature.get("TYPE") or signature.get("PTTYPE") or "a signature" if probe.returncode == 0 else None


def identify_content(device_path: str) -> str | None:
    """Returns None for an empty device. blkid has the same exit status for a read error, so it first gets a sparse
    copy, and a read error is raised here."""
    size = get_device_size(device_path)
    with open(device_path, "rb") as device, open(os.memfd_create("signatures"), "wb") as copy:
        has_boot_sector = any(device.read(SECTOR_SIZE))
        for offset in (0, max(size - SIGNATURE_AREA_SIZE, 0)):
            device.seek(offset)
            copy.seek(offset)
            copy.write(device.read(SIGNATURE_AREA_SIZE))
        copy.flush()
        # blkid confirms some signatures elsewhere, such as that of NTFS in its file table, and that read can fail.
        return (probe_signatures(f"/proc/{os.getpid()}/fd/{copy.fileno()}") or probe_signatures(device_path)
                or ("unknown data in sector 0" if has_boot_sector else None))


def is_xfs_incomplete(device_path: str) -> bool:
    """mkfs.xfs writes the signature first, and clears this flag last. Linux mounts no file system that has it."""
    with open(device_path, "rb") as device:
        superblock: bytes = device.read(SECTOR_SIZE)
    return superblock[XFS_IN_PROGRESS_OFFSET] == 1


def prepare_file_system(device_path: str, file_system: str, is_read_only: bool) -> None:
    """Formats an empty device, and refuses one that has other content than `file_system`."""
    content = identify_content(device_path)
    force_options = []
    if content == file_system == "xfs" and is_xfs_incomplete(device_path):
        content, force_options = None, ["-f"]
    if content == file_system:
        return
    if content or is_read_only:
        raise CsiError(StatusCode.FAILED_PRECONDITION,
                       f"{device_path} has {content or 'no file system'}; expected {file_system}")
    run_program(f"mkfs.{file_system}", "-q", *force_options, device_path)


def grow_file_system(path: str) -> None:
    """Both tools use the first mount of their argument. That of a device is the staged one, whereas that of `path` can
    be covered, or a read-only bind mount."""
    mount = find_mount(path)
    if "ro" in mount["fs-options"].split(","):
        # CSI defines this status for a volume that cannot grow while it is staged.
        raise CsiError(StatusCode.FAILED_PRECONDITION, f"the file system at {path!r} is read-only, so it cannot grow")
    run_program("xfs_growfs" if mount["fstype"] == "xfs" else "resize2fs", mount["source"])
