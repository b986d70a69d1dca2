"""Every verb is refused, with no effect, at a stale generation, in a wrong state and when repeated (P2, P5, R5)."""

import itertools
import os
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from harness import wait_until
from harness.block_writer import connect_nbd

VERBS = ["seed", "detach", "attach", "handoff", "abort", "failover"]
volume_numbers = itertools.count()


class Volume:
    """A block volume with data, at a generation above 1, and two nodes that are not its members."""

    def __init__(self, cluster, gateway):
        self.cluster = cluster
        self.gateway = gateway
        self.name = f"disk-{next(volume_numbers)}"
        self.data = os.urandom(1 << 20)
        cluster.create_volume(self.name, size="1M")
        handle = connect_nbd(gateway, self.name)
        handle.pwrite(self.data, 0)
        handle.shutdown()
        cluster.run("volume", "resize", self.name, "--size", "2M")
        record = cluster.wait_until_healthy(self.name)
        self.owner, self.mirror, self.witness = record["owner"], record["mirror"], record["witness"]
        self.generation = record["generation"]
        self.destination, self.non_member = sorted({f"n{index}" for index in range(5)} - set(self.list_members()))

    def list_members(self):
        return [self.owner, self.mirror, self.witness]

    def get_record(self):
        record = self.cluster.get_volume(self.name)
        for entry in (record, *record["shards"]):
            if entry["move"]:
                entry["move"] = {key: entry["move"][key] for key in ("id", "from", "to", "phase")}
        return record

    def send(self, verb, *arguments, node=None, generation=None, move_id="first", expected_status=0):
        node = node or {"seed": self.destination, "failover": self.mirror}.get(verb, self.owner)
        if verb in ("seed", "handoff", "abort"):
            arguments += ("--move-id", move_id)
        return self.cluster.run_json("verb", verb, self.name, "--node", node, *arguments, "--generation",
                                     self.generation if generation is None else generation,
                                     expected_status=expected_status)

    def check_refusal(self, expected_error, verb, *arguments, **options):
        record = self.get_record()
        refusal = self.send(verb, *arguments, expected_status=3, **options)
        assert refusal["error"] == expected_error, refusal
        assert self.get_record() == record
        return refusal

    def check_data(self):
        assert connect_nbd(self.gateway, self.name).pread(len(self.data), 0) == self.data

    def seed(self):
        self.send("seed")
        wait_until(lambda: self.get_record()["move"]["phase"] == "ready", "the end of the seed")

    def prepare_for(self, verb):
        """Enters the state in which `verb` is accepted."""
        if verb == "attach":
            self.send("detach")
        elif verb in ("handoff", "abort"):
            self.seed()


@pytest.fixture(scope="module")
def shared_gateway(create_module_cluster):
    return create_module_cluster(5).start_gateway("nbd", "--retry-timeout", "60s")


@pytest.fixture
def volume(shared_gateway):
    return Volume(shared_gateway.cluster, shared_gateway)


@pytest.fixture
def isolated_volume(create_cluster):
    cluster = create_cluster(5)
    return Volume(cluster, cluster.start_gateway("nbd", "--retry-timeout", "60s"))


@pytest.mark.parametrize("verb", VERBS)
def test_only_the_current_generation_is_accepted(volume, verb):
    volume.prepare_for(verb)
    for generation, expected_error in [(0, "stale_generation"), (volume.generation - 1, "stale_generation"),
                                       (volume.generation + 1, "wrong_state")]:
        refusal = volume.check_refusal(expected_error, verb, generation=generation)
        assert refusal["generation"] == volume.generation
        assert refusal["state"] == ("detached" if verb == "attach" else "attached")
    volume.send(verb)
    if verb == "detach":
        volume.send("attach")
    volume.check_data()


@pytest.mark.parametrize("verb, expected_error", [
    ("seed", "wrong_state"), ("detach", "wrong_state"), ("attach", "stale_generation"),
    ("handoff", "stale_generation"), ("abort", "wrong_state")])
def test_repeat_is_refused(volume, verb, expected_error):
    volume.prepare_for(verb)
    if verb == "seed":
        volume.seed()
    else:
        volume.send(verb)
    if verb in ("attach", "handoff"):
        record = volume.cluster.wait_until_healthy(volume.name)
        assert record["generation"] == volume.generation + 1
        volume.check_refusal("wrong_state", verb, node=record["owner"], generation=record["generation"])
    volume.check_refusal(expected_error, verb)


def test_repeated_failover_is_refused(volume):
    assert volume.send("failover")["owner"] == volume.mirror
    # The displaced owner takes its role back by itself, so the generation may keep changing.
    assert volume.send("failover", expected_status=3)["error"] == "stale_generation"
    history = volume.cluster.run_json("volume", "history", volume.name)["history"]
    assert [entry["cause"] for entry in history].count("failover") == 1
    volume.check_data()


@pytest.mark.parametrize("ending_verb", ["abort", "handoff"])
def test_ended_move_never_restarts(volume, ending_verb):
    volume.seed()
    volume.send(ending_verb)
    generation = volume.cluster.wait_until_healthy(volume.name)["generation"]
    refusal = volume.send("seed", node=volume.non_member, generation=generation, expected_status=3)
    assert refusal["error"] in ("wrong_state", "not_found")
    assert volume.get_record()["move"] is None


def test_wrong_state_attached(volume):
    for verb in ("attach", "handoff", "abort"):
        assert volume.check_refusal("wrong_state", verb)["state"] == "attached"
    for node in (volume.owner, volume.mirror):
        volume.check_refusal("wrong_state", "seed", node=node)
    volume.check_data()


def test_wrong_state_detached(volume):
    volume.send("detach")
    for verb in ("detach", "handoff", "abort"):
        assert volume.check_refusal("wrong_state", verb)["state"] == "detached"


def test_scan_reports_the_move_id_of_the_caller(volume):
    volume.send("seed", move_id="x" * 256, expected_status=2)
    assert volume.send("seed", move_id="job-17")["move"]["id"] == "job-17"
    assert volume.get_record()["move"]["id"] == "job-17"
    volume.send("abort", move_id="job-17")


def test_wrong_state_seeded(volume):
    volume.seed()
    volume.check_refusal("wrong_state", "attach")
    for verb in ("handoff", "abort"):
        volume.check_refusal("wrong_state", verb, move_id="second")
    volume.check_refusal("wrong_state", "handoff", "--to", volume.non_member)
    for node in (volume.destination, volume.non_member):
        volume.check_refusal("busy", "seed", node=node, move_id="second")
    volume.check_refusal("busy", "handoff", "--to", volume.mirror)
    volume.check_data()


def test_wrong_state_still_seeding(isolated_volume):
    volume = isolated_volume
    volume.cluster.set_breakpoint(volume.destination, "admit")
    volume.cluster.spawn("verb", "seed", volume.name, "--node", volume.destination, "--generation", volume.generation)
    volume.cluster.wait_for_breakpoint(volume.destination)
    refusal = volume.cluster.run_json("verb", "handoff", volume.name, "--node", volume.owner, "--generation",
                                      volume.generation, expected_status=3)
    assert (refusal["error"], refusal["generation"]) == ("wrong_state", volume.generation)
    volume.check_data()


@pytest.mark.parametrize("verb, receiver", [
    *itertools.product(["detach", "attach"], ["mirror", "witness", "non_member"]),
    *itertools.product(["handoff", "abort", "failover"], ["witness", "non_member"]),
    ("handoff", "destination")])
def test_wrong_receiver(volume, verb, receiver):
    volume.prepare_for(verb)
    expected_error = "not_found" if receiver == "non_member" else "wrong_state"
    volume.check_refusal(expected_error, verb, node=getattr(volume, receiver))


def test_superseded_owner_refuses_every_verb(volume):
    volume.seed()
    volume.send("handoff")
    generation = volume.cluster.wait_until_healthy(volume.name)["generation"]
    for verb in VERBS:
        options = {"node": volume.owner, "move_id": "second"}
        volume.check_refusal("stale_generation", verb, "--to", volume.non_member, **options)
        if verb != "seed":
            assert volume.check_refusal("wrong_state", verb, generation=generation, **options)["state"] == "superseded"
    volume.check_data()


def check_owner_refuses_every_verb(volume, expected_states):
    def send_verb(verb):
        arguments = ("--to", volume.non_member) if verb == "seed" else ()
        return volume.send(verb, *arguments, node=volume.owner, expected_status=3)

    with ThreadPoolExecutor(len(VERBS)) as pool:
        for refusal in pool.map(send_verb, VERBS):
            assert (refusal["error"], refusal["generation"]) == ("wrong_state", volume.generation), refusal
            assert refusal["state"] in expected_states, refusal


def test_wrong_state_moving(isolated_volume):
    volume, cluster = isolated_volume, isolated_volume.cluster
    volume.seed()
    cluster.pause(volume.witness)
    cluster.set_breakpoint(volume.mirror, "fence")
    cluster.spawn("verb", "handoff", volume.name, "--node", volume.owner, "--generation", volume.generation)
    cluster.wait_for_breakpoint(volume.mirror)
    check_owner_refuses_every_verb(volume, ["moving", "recovering"])
    cluster.resume(volume.mirror)
    cluster.resume(volume.witness)
    assert cluster.wait_until_healthy(volume.name)["owner"] == volume.destination
    volume.check_data()


def test_wrong_state_catching_up(isolated_volume):
    volume, cluster = isolated_volume, isolated_volume.cluster
    # The witness, and the keepers that would let the copies resume without it.
    other_names = {f"n{index}" for index in range(5)} - {volume.owner, volume.mirror}
    for name in other_names:
        cluster.kill(name)
    cluster.restart(volume.owner)
    check_owner_refuses_every_verb(volume, ["catching_up"])
    for name in other_names:
        cluster.start(name)
    volume.check_data()


def test_deleted_volume_refuses_every_verb(volume):
    volume.cluster.run("volume", "delete", volume.name)
    for verb in VERBS:
        assert volume.send(verb, expected_status=3)["error"] == "not_found"
    assert volume.cluster.get_volume(volume.name) is None


def test_detached_volume_refuses_io_instead_of_queueing_it(volume):
    gateway = volume.cluster.start_gateway("nbd")
    reader, writer = connect_nbd(gateway, volume.name), connect_nbd(gateway, volume.name)
    volume.send("detach")
    assert volume.get_record()["state"] == "detached"
    # Nothing attaches the volume meanwhile, so a queued request would never return.
    with pytest.raises(nbd.Error):
        reader.pread(4096, 0)
    with pytest.raises(nbd.Error):
        writer.pwrite(bytes(4096), 0)
    with pytest.raises(nbd.Error):
        connect_nbd(gateway, volume.name)
    assert volume.send("attach")["generation"] == volume.generation + 1
    volume.check_data()


def test_detach_survives_restarts_of_both_copies(isolated_volume):
    volume, cluster = isolated_volume, isolated_volume.cluster
    volume.send("detach")
    for node in (volume.owner, volume.mirror):
        generation = volume.get_record()["generation"]
        cluster.restart(node)
        wait_until(lambda: (record := volume.get_record())["generation"] > generation
                   and record["state"] == "detached", "a detached successor")
