"""Bad sectors in a node's log and index cost no acknowledged write, no node and no undamaged volume."""

import contextlib
import os
import random
import signal
import threading
from pathlib import Path

import nbd
import pytest

from harness import wait_until
from harness.block_writer import connect_nbd
from harness.s3 import S3Endpoint

KIB = 1 << 10
MIB = 1 << 20
SECTOR_SIZE = 4 * KIB
DISK_CONTENTS = {name: random.Random(name).randbytes(4 * MIB) for name in ("first", "second")}
# Objects of up to 1 KiB are stored in the index.
OBJECTS = {f"object-{index:03}": random.Random(index).randbytes(1000) for index in range(400)}
ARGUMENTS = ["--scrub-period", "0", "--backfill-grace", "1s"]


class DamagedCluster:
    """Four nodes. n0 owns every volume, and n1 mirrors it."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.directories = {name: Path(cluster.get_process(name)["data_directory"]) for name in ("n0", "n1")}
        self.volume_names = []

    def write_disks(self, request_size):
        gateway = self.cluster.start_gateway("nbd")
        for name in DISK_CONTENTS:
            self.cluster.create_volume(name, owner="n0", mirror="n1")
            self.volume_names.append(name)
        for name, contents in DISK_CONTENTS.items():
            handle = connect_nbd(gateway, name)
            for offset in range(0, len(contents), request_size):
                handle.pwrite(contents[offset:offset + request_size], offset)
        gateway.kill()

    def assert_disks(self):
        gateway = self.cluster.start_gateway("nbd", "--retry-timeout", "30s")
        for name, contents in DISK_CONTENTS.items():
            assert connect_nbd(gateway, name).pread(len(contents), 0) == contents

    def write_bucket(self):
        endpoint = S3Endpoint(self.cluster)
        self.key = endpoint.create_bucket("bucket", owner="n0", mirror="n1")
        self.volume_names.append("bucket")
        client = endpoint.create_client(self.key)
        for name, body in OBJECTS.items():
            client.put_object(Bucket="bucket", Key=name, Body=body)
        endpoint.gateway.stop()
        self.restart_all()  # A start moves the replayed log into the index, whichever way the node stopped.

    def connect_bucket(self, attempt_count=1):
        return S3Endpoint(self.cluster, "--retry-timeout", "30s").create_client(self.key, attempt_count)

    def assert_bucket(self):
        client = self.connect_bucket()
        for name, body in OBJECTS.items():
            assert client.get_object(Bucket="bucket", Key=name)["Body"].read() == body

    def start_all(self):
        self.cluster.start_all(4, arguments=ARGUMENTS)
        for name in self.volume_names:
            self.cluster.wait_until_healthy(name)

    def restart_all(self):
        self.cluster.run("cluster", "down")
        self.start_all()

    def find_sample(self, node_name, subdirectory, contents):
        """Returns the first file and position that hold the start of `contents`."""
        for path in sorted((self.directories[node_name] / subdirectory).iterdir()):
            stored = path.read_bytes()
            # A frame's trailer can split one sample, but not both.
            position = max(stored.find(contents[:16]), stored.find(contents[32:48]))
            if position >= 0:
                return path, position
        raise AssertionError(f"{subdirectory} of {node_name} does not hold the sample")

    def overwrite_sectors(self, node_name, subdirectory, contents, sector_count=1):
        path, position = self.find_sample(node_name, subdirectory, contents)
        with path.open("r+b") as file:
            os.pwrite(file.fileno(), b"x" * (sector_count * SECTOR_SIZE), position - position % SECTOR_SIZE)

    def flip_index_bit(self, node_name, object_name):
        path, position = self.find_sample(node_name, "index", OBJECTS[object_name])
        with path.open("r+b") as file:
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, position)[0] ^ 1]), position)

    def wait_for_equal_copies(self):
        wait_until(lambda: self.cluster.run("verify", expected_status=None).returncode == 0, "equal copies")


@contextlib.contextmanager
def supervise_node(cluster, name):
    """Starts the node again if it exits after a storage failure, as its systemd unit does."""
    is_stopped = threading.Event()

    def restart_after_failure():
        while not is_stopped.wait(0.1):
            if "terminating after a storage failure" in cluster.read_log(name) and not cluster.get_process(name)["pid"]:
                cluster.run("cluster", "start", name)

    thread = threading.Thread(target=restart_after_failure)
    thread.start()
    try:
        yield
    finally:
        is_stopped.set()
        thread.join()


@pytest.fixture
def nodes(create_cluster):
    return DamagedCluster(create_cluster(4, arguments=ARGUMENTS))


# With requests of one sector, the damaged sector holds log records as well as data.
@pytest.mark.parametrize("request_size", [SECTOR_SIZE, 4 * MIB])
@pytest.mark.parametrize("is_clean_stop", [True, False])
def test_a_bad_sector_in_each_log_loses_no_write(nodes, is_clean_stop, request_size):
    nodes.write_disks(request_size)
    # The mirror has not yet heard that the first disk's last write is committed.
    if is_clean_stop:
        nodes.cluster.run("cluster", "down")
    else:
        nodes.cluster.pause("n1")
        nodes.cluster.kill("n0")
        nodes.cluster.kill("n1")
    nodes.overwrite_sectors("n0", "segments", DISK_CONTENTS["first"][MIB:])
    nodes.overwrite_sectors("n1", "segments", DISK_CONTENTS["first"][3 * MIB:])
    nodes.start_all()
    nodes.assert_disks()
    nodes.wait_for_equal_copies()


def test_a_clean_stop_leaves_nothing_to_replay(nodes):
    nodes.write_disks(MIB)
    nodes.wait_for_equal_copies()
    nodes.cluster.run("cluster", "down")
    for path in (nodes.directories["n0"] / "segments").iterdir():
        path.write_bytes(bytes(path.stat().st_size))
    nodes.start_all()
    nodes.assert_disks()
    assert "the log is damaged" not in nodes.cluster.read_log("n0")


def test_a_flipped_bit_in_each_index_loses_no_object_and_no_node(nodes):
    nodes.write_bucket()
    nodes.cluster.run("cluster", "down")
    nodes.flip_index_bit("n0", "object-100")
    nodes.flip_index_bit("n1", "object-300")
    nodes.start_all()
    process_ids = [nodes.cluster.get_pid(name) for name in ("n0", "n1")]
    client = nodes.connect_bucket()
    for name in ("object-100", "object-300"):
        client.put_object(Bucket="bucket", Key=f"{name}-neighbor", Body=b"new")
    nodes.assert_bucket()
    nodes.wait_for_equal_copies()
    assert [nodes.cluster.get_pid(name) for name in ("n0", "n1")] == process_ids


def test_a_lone_survivor_keeps_every_volume_despite_a_flipped_bit_in_its_index(nodes):
    nodes.write_disks(MIB)
    nodes.write_bucket()
    nodes.cluster.run("cluster", "down")
    nodes.flip_index_bit("n0", "object-200")
    nodes.start_all()
    nodes.cluster.kill("n1")
    nodes.connect_bucket().put_object(Bucket="bucket", Key="object-200", Body=OBJECTS["object-200"])
    nodes.assert_bucket()
    nodes.assert_disks()


@pytest.mark.parametrize("damaged_name, other_name", [("n0", "n1"), ("n1", "n0")])
def test_the_other_copy_repairs_an_index_that_is_damaged_beyond_its_parity(nodes, damaged_name, other_name):
    nodes.write_disks(MIB)
    nodes.write_bucket()
    nodes.cluster.run("cluster", "down")
    nodes.find_sample(damaged_name, "index", OBJECTS["object-100"])[0].unlink()
    nodes.start_all()
    assert "has lost index entries" in nodes.cluster.read_log(damaged_name)
    nodes.wait_for_equal_copies()
    nodes.cluster.kill(other_name)
    nodes.assert_bucket()
    nodes.assert_disks()


@pytest.mark.parametrize("damaged_name", ["n0", "n1"])
def test_a_write_that_meets_damage_beyond_the_parity_costs_at_most_one_restart(nodes, damaged_name):
    nodes.write_disks(MIB)
    nodes.write_bucket()
    nodes.cluster.run("cluster", "down")
    nodes.overwrite_sectors(damaged_name, "index", OBJECTS["object-100"], sector_count=20)
    with supervise_node(nodes.cluster, damaged_name):
        nodes.start_all()
        # The request that finds the damage on the owner can fail with status 500, which S3 clients retry.
        client = nodes.connect_bucket(attempt_count=5)
        client.put_object(Bucket="bucket", Key="object-100", Body=OBJECTS["object-100"])
        nodes.assert_bucket()
        nodes.cluster.run("verify", expected_status=None)  # A mirror may not have met its damage yet.
    nodes.restart_all()
    nodes.wait_for_equal_copies()
    log = nodes.cluster.read_log(damaged_name)
    assert "copying its readable entries" in log and log.count("terminating after a storage failure") <= 1
    nodes.assert_bucket()
    nodes.assert_disks()


def test_damage_to_the_last_write_before_a_crash_never_returns_older_data(cluster):
    """The store takes it for a torn tail, but the node's position file shows that the log is too short."""
    damaged = DamagedCluster(cluster)
    cluster.create_volume("disk", owner="n0", mirror="n1")
    gateway = cluster.start_gateway("nbd", "--retry-timeout", "5s")
    handle = connect_nbd(gateway, "disk")
    old_data, new_data = os.urandom(SECTOR_SIZE), os.urandom(SECTOR_SIZE)
    handle.pwrite(old_data, 0)
    handle.pwrite(new_data, 0)
    for name in ("n0", "n1"):
        cluster.send_signal(name, signal.SIGKILL)
    wait_until(lambda: not any(cluster.get_process(name)["pid"] for name in ("n0", "n1")), "the exit of both copies")
    damaged.overwrite_sectors("n0", "segments", new_data)
    cluster.start("n0")
    with pytest.raises(nbd.Error):
        handle.pread(SECTOR_SIZE, 0)
    cluster.start("n1")
    assert connect_nbd(cluster.start_gateway("nbd", "--retry-timeout", "30s"), "disk").pread(SECTOR_SIZE, 0) == new_data
