"""A clone that is interrupted in the middle of its transfer resumes or disappears, and is never wrong."""

import subprocess

import pytest

from harness import wait_until
from harness.model_disk import MIB, ModelDisk, assert_content
from harness.nbd_client import get_export_uri

pytestmark = pytest.mark.root
SIZE = 24 * MIB
SLOW_RATE, FAST_RATE = "4mbit", "2gbit"


class RunningClone:
    """Copies vm@a from n0 and n1 to n2 and n3, whose links are slow until finish_command."""

    def __init__(self, cluster, shard_size):
        self.cluster = cluster
        self.gateway = cluster.start_gateway("nbd", "--retry-timeout", "60s")
        self.disk = ModelDisk(cluster, self.gateway, SIZE, "vm", shard_size=shard_size,
                              shard_nodes=[{"owner": "n0", "mirror": "n1"}])
        self.disk.modify([(0, SIZE)])
        self.disk.create_snapshot("a")
        self.disk.modify([(0, SIZE)])
        self.set_rate(SLOW_RATE)
        self.arguments = ["volume", "create", "clone", "--from-snapshot", "vm@a"]
        self.command = cluster.spawn(*self.arguments, "--owner", "n2", "--mirror", "n3")
        wait_until(lambda: min(self.list_allocated_bytes()) > 0, "both copies to receive data")
        assert max(self.list_allocated_bytes()) < SIZE

    def set_rate(self, rate):
        for name in "n2", "n3":
            self.cluster.run("cluster", "throttle", name, rate)

    def list_allocated_bytes(self):
        nodes = self.cluster.run_json("node", "list")["nodes"]
        return [node["allocated_bytes"] for node in nodes if node["name"] in ("n2", "n3")]

    def finish_command(self):
        """Returns the exit status."""
        self.set_rate(FAST_RATE)
        print(self.command.communicate(timeout=180))
        return self.command.returncode

    def assert_absent(self):
        assert self.cluster.get_volume("clone") is None
        assert subprocess.run(["nbdinfo", get_export_uri(self.gateway, "clone")]).returncode != 0

    def assert_complete(self):
        assert_content(self.gateway, "clone", self.disk.snapshots["a"])
        self.cluster.wait_until_healthy("clone")
        self.cluster.run("verify", "clone")


@pytest.fixture(params=[0, 8 * MIB], ids=["whole", "sharded"])
def clone(request, create_cluster):
    return RunningClone(create_cluster(6, link_rate=FAST_RATE), request.param)


def test_running_clone_is_invisible_and_keeps_its_name_and_its_snapshot(clone):
    clone.assert_absent()
    clone.cluster.run("snapshot", "delete", "vm@a", expected_status=3)
    refusal = clone.cluster.run_json("volume", "create", "clone", "--kind", "file", expected_status=3)
    assert refusal["error"] == ("busy" if clone.command.poll() is None else "exists")
    assert clone.finish_command() == 0
    clone.assert_complete()


def test_clone_of_a_killed_command_disappears(clone):
    clone.command.kill()
    clone.finish_command()
    # A disk also stores a few bytes that name its last writer.
    wait_until(lambda: [size // 512 * 512 for size in clone.list_allocated_bytes()] == [SIZE, SIZE],
               "the transfers to end")
    clone.assert_absent()
    clone.cluster.run(*clone.arguments)
    clone.assert_complete()


@pytest.mark.large
def test_nodes_free_an_abandoned_clone(clone):
    clone.command.kill()
    wait_until(lambda: clone.list_allocated_bytes() == [0, 0], "the claims to expire", timeout=120)
    clone.assert_absent()


@pytest.mark.parametrize("victim", ["n2", "n3"])
def test_clone_starts_again_after_the_restart_of_a_destination(clone, victim):
    clone.cluster.restart(victim)
    status = clone.finish_command()
    if status != 0:
        clone.assert_absent()
        clone.cluster.run(*clone.arguments)
    clone.assert_complete()


@pytest.mark.parametrize("victim", ["n0", "n1"])
def test_clone_continues_from_the_surviving_source(clone, victim):
    clone.cluster.kill(victim)
    assert clone.finish_command() == 0
    clone.assert_complete()


def test_clone_follows_a_source_whose_copies_both_move(clone):
    for source, destination in [("n0", "n4"), ("n1", "n5")]:
        clone.cluster.run("move", "vm", "--from", source, "--to", destination)
    assert clone.finish_command() == 0
    clone.assert_complete()


@pytest.mark.parametrize("command", [["snapshot", "delete", "vm@a"], ["volume", "delete", "vm"]],
                         ids=lambda words: words[0])
def test_clone_fails_and_disappears_if_its_source_is_deleted(clone, command):
    clone.cluster.run(*command, "--force")
    if command[0] == "snapshot":
        clone.disk.create_snapshot("a")
    assert clone.finish_command() == 3
    clone.assert_absent()
    wait_until(lambda: clone.list_allocated_bytes() == [0, 0], "the partial copies to be freed")
