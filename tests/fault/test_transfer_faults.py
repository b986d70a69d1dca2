"""A fault in the middle of a copy from n0 and n1 to n3. The new copy must end with the written bytes."""

import contextlib
import random
import subprocess

import pytest

from fault_suite.machines import Machines
from harness import BINARY, wait_until
from harness.nbd_client import connect_export

pytestmark = pytest.mark.root
MEBIBYTE = 1 << 20
DATA_BYTES = 48 * MEBIBYTE
BLOCK_BYTES = 4096
NODE_NAMES = ("n0", "n1", "n2", "n3")


class Transfer:
    def __init__(self, cluster, medium):
        self.cluster = cluster
        self.data_directories = {name: cluster.directory / "data" / name for name in NODE_NAMES}
        for directory in self.data_directories.values() if medium == "tmpfs" else ():
            directory.mkdir(parents=True)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=320M", "tmpfs", directory], check=True)
        self.machines = Machines(cluster, len(NODE_NAMES), disk_names=["n3"] if medium == "ext4" else [],
                                 disk_size=320 * MEBIBYTE)
        cluster.run("node", "cordon", "n3")
        cluster.create_volume("disk", size=DATA_BYTES, owner="n0", mirror="n1")
        cluster.run("node", "uncordon", "n3")
        self.random = random.Random(1)
        self.expected = bytearray(DATA_BYTES)
        self.handle = connect_export(cluster.start_gateway("nbd", "--retry-timeout", "60s"), "disk")
        for offset in range(0, DATA_BYTES, MEBIBYTE):
            self.write_range(offset, MEBIBYTE)
        for _ in range(200):
            self.write_range(self.random.randrange(DATA_BYTES - BLOCK_BYTES), self.random.randint(1, BLOCK_BYTES))

    def write_range(self, offset, length):
        self.expected[offset:offset + length] = self.random.randbytes(length)
        self.handle.pwrite(self.expected[offset:offset + length], offset)

    def send_verb(self, verb, node_name):
        generation = self.cluster.get_volume("disk")["generation"]
        self.cluster.run("verb", verb, "disk", "--node", node_name, "--generation", generation, "--move-id", "m")

    @contextlib.contextmanager
    def interrupt_copy(self):
        """Freezes the destination after a quarter of the data. The link is fast enough for chunks of many records."""
        self.machines.throttle(["n3"], "300mbit")
        self.send_verb("seed", "n3")
        wait_until(lambda: self.machines.read_received_bytes("n3") > DATA_BYTES / 4, "a quarter of the copy",
                   interval=0.005)
        self.machines.freeze("n3")
        yield
        self.machines.resume("n3")

    def wait_for_copy(self):
        def get_allocated_bytes():
            nodes = self.cluster.run_json("node", "list", expected_status=None)["nodes"]
            return next(node.get("allocated_bytes") or 0 for node in nodes if node["name"] == "n3")

        wait_until(lambda: get_allocated_bytes() >= DATA_BYTES, "the end of the copy")

    def hand_off_and_read(self):
        wait_until(lambda: (self.cluster.get_volume("disk")["move"] or {}).get("phase") == "ready", "a ready seed")
        self.send_verb("handoff", self.cluster.get_volume("disk")["owner"])
        assert "n3" in self.cluster.wait_until_healthy("disk")["complete_copies"]
        self.machines.throttle(["n3"], "10gbit")
        for offset in range(0, DATA_BYTES, MEBIBYTE):
            assert self.handle.pread(MEBIBYTE, offset) == self.expected[offset:offset + MEBIBYTE], offset

    def hand_off_and_verify(self):
        self.hand_off_and_read()
        self.cluster.run("verify")


@pytest.fixture(params=["tmpfs", pytest.param("ext4", marks=pytest.mark.large)])
def transfer(create_cluster, request):
    return Transfer(create_cluster(None), request.param)


@pytest.mark.parametrize("fault", ["partition", "slow link"])
def test_other_source_replaces_one_behind_a_bad_link(transfer, fault):
    machines = transfer.machines
    with transfer.interrupt_copy():
        if fault == "partition":
            machines.partition(["n1"], ["n3"])
        else:
            machines.throttle(["n1"], "500kbit")
    transfer.wait_for_copy()
    machines.heal()
    machines.throttle(["n1"], "10gbit")
    transfer.hand_off_and_verify()


def test_other_source_replaces_a_dead_one(transfer):
    with transfer.interrupt_copy():
        transfer.machines.kill("n1")
    transfer.wait_for_copy()
    transfer.machines.start("n1")
    transfer.hand_off_and_verify()


def test_damaged_sectors_of_both_sources_are_not_copied(transfer):
    damaged_count = 0
    with transfer.interrupt_copy():
        for name, first_offset in (("n0", 0), ("n1", MEBIBYTE)):
            segments = transfer.cluster.read_segments(name)
            for offset in range(DATA_BYTES // 2 + first_offset, DATA_BYTES, 2 * MEBIBYTE):
                pattern = bytes(transfer.expected[offset + MEBIBYTE // 2:][:16])
                for path, content in segments.items():
                    if (position := content.find(pattern)) >= 0:
                        damaged_count += 1
                        with path.open("r+b") as segment:
                            segment.seek(position)
                            segment.write(bytes(len(pattern)))
    transfer.hand_off_and_read()
    # Each run starts the repair of further sectors of n1, which the copy has not read.
    wait_until(lambda: transfer.cluster.run("verify", expected_status=None).returncode == 0, "the repair of n1")
    assert damaged_count > 12 and "checksum mismatch" not in transfer.cluster.read_log("n3")


def test_sources_reclaim_the_data_of_chunks_that_wait_for_a_frozen_destination(transfer):
    with transfer.interrupt_copy():
        for _ in range(7):  # More than a source's file system holds.
            for offset in range(0, DATA_BYTES, MEBIBYTE):
                transfer.write_range(offset + BLOCK_BYTES, MEBIBYTE - BLOCK_BYTES)
    transfer.hand_off_and_verify()


def test_copy_continues_after_another_program_has_filled_the_destination(transfer):
    filler = transfer.data_directories["n3"] / "filler"
    with transfer.interrupt_copy():
        subprocess.run(["dd", "if=/dev/zero", f"of={filler}", "bs=64k"], capture_output=True, check=False)
    wait_until(lambda: "space" in str(transfer.cluster.get_volume("disk")["move"])
               or "is full" in transfer.cluster.read_log("n3"), "the destination to lack space")
    filler.unlink()
    transfer.hand_off_and_verify()


@pytest.mark.large
@pytest.mark.parametrize("upgraded_names", [["n3"], ["n0", "n1"], ["n1", "n3"]])
def test_copy_between_nodes_of_two_releases(create_cluster, previous_binary, upgraded_names):
    transfer = Transfer(create_cluster(None, binary=previous_binary), "tmpfs")
    transfer.cluster.binary = BINARY
    for name in upgraded_names:
        transfer.machines.kill(name)
        transfer.machines.start(name)
        transfer.cluster.wait_until_healthy("disk")
    transfer.send_verb("seed", "n3")
    transfer.hand_off_and_verify()
