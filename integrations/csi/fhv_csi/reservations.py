"""Keeps the number of an unmapped device from the next mapping, while a raw target still names it.

A bind mount of a device node holds no reference, and neither does a container's copy of that node. A loop device holds
one, and outlasts the driver.
"""

import json
import os
import stat
import threading
from pathlib import Path

from fhv_csi.commands import run_program

# The loop devices use device nodes of their own, which distinguishes them from those of a kubelet.
NODE_DIRECTORY = Path("/dev/fhv-csi")
RESERVATION_LOCK = threading.Lock()


def list_bound_names() -> set[str]:
    """Returns the source names of the bind mounts, such as nbd0."""
    output = run_program("findmnt", "--list", "--noheadings", "--nocanonicalize", "--output", "FSROOT").stdout
    return {root.strip().removesuffix("//deleted").removeprefix("/") for root in output.splitlines()}


def reserve_device_number(device_path: str) -> None:
    """Does nothing if no target is bound to `device_path`."""
    node_path = NODE_DIRECTORY / Path(device_path).name
    with RESERVATION_LOCK:
        if node_path.name not in list_bound_names():
            return
        NODE_DIRECTORY.mkdir(exist_ok=True)
        if not node_path.exists():
            os.mknod(node_path, stat.S_IFBLK | 0o600, os.stat(device_path).st_rdev)
        run_program("losetup", "--find", "--read-only", str(node_path))


def release_unbound_numbers() -> None:
    with RESERVATION_LOCK:
        node_paths = list(NODE_DIRECTORY.glob("*"))
        bound_names = list_bound_names() if node_paths else set()
        for node_path in node_paths:
            if node_path.name in bound_names:
                continue
            output = run_program("losetup", "--json", "--list", "--output", "NAME,BACK-FILE").stdout
            for loop_device in json.loads(output)["loopdevices"] if output.strip() else []:
                if loop_device["back-file"] == str(node_path):
                    run_program("losetup", "--detach", loop_device["name"])
            node_path.unlink()
