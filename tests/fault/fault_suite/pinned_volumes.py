"""Busy and idle disks whose owner is n0, whose mirror is n1 and whose witness is n2."""

import contextlib
import random

from harness.block_writer import BlockWriter, connect_nbd

ROLES = ("owner", "mirror", "witness")
BUSY_NAMES = ["busy-0", "busy-1"]
IDLE_NAMES = ["idle-0", "idle-1"]


def list_members(cluster, roles=ROLES):
    return {volume[role] for volume in cluster.scan()["volumes"] for role in roles}


def get_highest_generation(cluster):
    return max(volume["generation"] for volume in cluster.scan()["volumes"])


@contextlib.contextmanager
def run_pinned_volumes(cluster, *gateway_arguments):
    """Yields the writers of the busy disks. On exit, every disk is read back, and any I/O error fails the test."""
    other_names = [node["name"] for node in cluster.run_json("node", "list")["nodes"][3:]]
    cluster.run("node", "cordon", *other_names)
    cluster.run("volume", "create", *BUSY_NAMES, *IDLE_NAMES, "--kind", "block", "--size", "64M", "--owner", "n0",
                "--mirror", "n1")
    cluster.run("node", "uncordon", *other_names)
    gateway = cluster.start_gateway("nbd", "--retry-timeout", "60s", *gateway_arguments)
    idle_data = random.Random(1).randbytes(4 << 20)
    for name in IDLE_NAMES:
        connect_nbd(gateway, name).pwrite(idle_data, 0)
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(BlockWriter(gateway, name)) for name in BUSY_NAMES]
    for name in IDLE_NAMES:
        assert connect_nbd(gateway, name).pread(len(idle_data), 0) == idle_data
