"""Hosts with directories of their own join and leave, and learn of revocations, without a copied file."""

import shutil
import signal
import subprocess
import time
import tomllib

import nbd
import pytest

from harness import reserve_port, wait_until
from harness.api import DescribedApi
from harness.block_writer import BlockWriter, connect_nbd
from harness.gateway import Server, accepts_connections
from harness.network_namespace import drop_matching_packets, enter_network_namespace

PARTITIONED_GROUP_ID = 54321


class Host(Server):
    """One node, with a cluster directory of its own."""

    def __init__(self, cluster, name):
        self.name, self.rack = name, name[0]
        self.directory = cluster.root / name
        self.port = reserve_port()
        self.address = f"127.0.0.1:{self.port}"
        super().__init__(cluster, name, ["node", "run", "--name", name, "--cluster", self.directory,
                                         "--data-directory", cluster.root / f"{name}-data"])

    def is_ready(self):
        return accepts_connections("127.0.0.1", self.port)

    def spawn_join(self, token):
        process = self.cluster.spawn("cluster", "join", f"{self.name}={self.address}", "--rack", self.rack,
                                     "--cluster", self.directory, stdin=subprocess.PIPE)
        process.stdin.write(token)
        process.stdin.close()
        return process


def read_inventory(directory):
    return tomllib.loads((directory / "cluster.toml").read_text())


def list_names(directory):
    return sorted(node["name"] for node in read_inventory(directory)["node"])


@pytest.fixture
def fleet(create_cluster):
    """Returns a cluster whose directory is an operator's workstation, and its hosts, installed as for version 0.4."""
    cluster = create_cluster(None)
    cluster.run("cluster", "init")
    hosts = {name: Host(cluster, name) for name in ("a1", "a2", "b1", "b2", "c1", "c2")}
    for host in hosts.values():
        cluster.run("cluster", "add-node", host.name, "--address", host.address, "--rack", host.rack)
    for host in hosts.values():
        shutil.copytree(cluster.directory, host.directory, ignore=shutil.ignore_patterns("logs", "cluster.secret"))
        host.start()
    return cluster, hosts


def issue_credential(cluster, name, *options):
    cluster.run("credential", "create", name, *options, "--output", cluster.root / name)
    return cluster.root / name


def test_rack_is_added_and_another_removed_under_load(fleet):
    cluster, hosts = fleet
    cluster.create_volume("disk", size="4M", owner="a1", mirror="b1")
    hypervisor = issue_credential(cluster, "hypervisor", "--volume", "disk")
    unused_workstation = issue_credential(cluster, "colleague", "--operator")
    with BlockWriter(cluster.start_gateway("nbd", "--cluster", hypervisor, "--retry-timeout", "60s"), "disk") as writer:
        token = cluster.run("cluster", "join-token").stdout
        # In a fleet of this size, every node is a registrar of the name index and a voter.
        hosts["c1"].process.send_signal(signal.SIGSTOP)
        new_hosts = [Host(cluster, name) for name in ("d1", "d2", "d3")]
        for join in [host.spawn_join(token) for host in new_hosts]:
            assert join.wait() == 0, join.stderr.read()
        hosts.update({host.name: host.start() for host in new_hosts})
        hosts["c1"].process.send_signal(signal.SIGCONT)
        wait_until(lambda: list_names(hosts["c1"].directory) == sorted(hosts), "the frozen node to catch up")

        cluster.run("drain", "--rack", "a")
        removals = [cluster.spawn("cluster", "remove-node", name, "--force", "--cluster", directory)
                    for name, directory in (("a1", cluster.directory), ("a2", unused_workstation))]
        for name, removal in zip(("a1", "a2"), removals):
            assert removal.wait() == 0, removal.stderr.read()
            hosts.pop(name).stop()
        cluster.run("drain", "--node", "d3")
        cluster.run("cluster", "remove-node", "d3")
        hosts.pop("d3").stop()
        cluster.run("move", "disk", "--to", next(name for name in ("d1", "d2", "c1")
                                                 if name != cluster.get_volume("disk")["owner"]))
        writer.wait_for_progress()
        cluster.run("cluster", "check")
        wait_until(lambda: list_names(hypervisor) == sorted(hosts), "the gateway to replace its file")
    assert [list_names(host.directory) for host in hosts.values()] == [sorted(hosts)] * 6
    assert [event["action"] for event in cluster.run_json("audit", "a")["events"]] == ["drain"]
    assert cluster.run_json("audit", "a2")["events"][-1]["credential"] == "colleague"


@pytest.fixture
def private_network():
    with enter_network_namespace():
        yield


@pytest.mark.root
def test_rack_is_added_drained_and_removed_while_a_registrar_is_partitioned(private_network, fleet):
    cluster, hosts = fleet
    registrar = hosts["c1"]
    registrar.stop()
    cluster.credentials = {"group": PARTITIONED_GROUP_ID}  # It identifies the connections that the node opens.
    registrar.start()
    cluster.credentials = {}
    cluster.create_volume("disk", size="4M", owner="c1", mirror="b1")
    hypervisor = issue_credential(cluster, "hypervisor", "--volume", "disk")
    colleague = issue_credential(cluster, "colleague", "--operator")
    token = cluster.run("cluster", "join-token").stdout
    initial_version = read_inventory(registrar.directory)["published_version"]
    with BlockWriter(cluster.start_gateway("nbd", "--cluster", hypervisor, "--retry-timeout", "60s"), "disk") as writer:
        with drop_matching_packets("output", f"meta skgid {PARTITIONED_GROUP_ID}", f"th dport {registrar.port}"):
            new_hosts = [Host(cluster, name) for name in ("d1", "d2")]
            for join in [host.spawn_join(token) for host in new_hosts]:
                assert join.wait() == 0, join.stderr.read()
            for host in new_hosts:
                host.start()
            cluster.wait_until_healthy("disk")
            cluster.run("move", "disk", "--to", "d1")
            cluster.create_volume("second-disk", size="4M", owner="d2", mirror="a1")
            cluster.run("drain", "--rack", "d")
            removals = [cluster.spawn("cluster", "remove-node", host.name, "--cluster", directory)
                        for host, directory in zip(new_hosts, (cluster.directory, colleague))]
            for host, removal in zip(new_hosts, removals):
                assert removal.wait() == 0, removal.stderr.read()
                host.kill()
            writer.wait_for_progress()
            assert read_inventory(registrar.directory)["published_version"] == initial_version
        wait_until(lambda: len({read_inventory(host.directory)["published_version"] for host in hosts.values()}) == 1,
                   "every node to have the latest inventory")
    assert [list_names(host.directory) for host in hosts.values()] == [sorted(hosts)] * 6
    cluster.run("cluster", "check")
    assert cluster.run_json("volume", "create", "second-disk", "--kind", "file", expected_status=3)["error"] == "exists"


def test_minority_changes_nothing_and_a_local_file_overrides_an_address(fleet):
    cluster, hosts = fleet
    cluster.run("cluster", "publish")
    for name in ("a1", "a2", "b1"):
        hosts[name].kill()
    failure = cluster.run("cluster", "add-node", "d1", "--address", "127.0.0.1:1", "--rack", "d", expected_status=1)
    assert "4 of its 6 voters" in failure.stderr and "a1, a2, b1" in failure.stderr

    moved = hosts["a1"]
    old_address, moved.port = moved.address, reserve_port()
    for directory in (cluster.directory, moved.directory):
        path = directory / "cluster.toml"
        path.write_text(path.read_text().replace(old_address, f"127.0.0.1:{moved.port}"))
    moved.start()
    assert cluster.run_json("cluster", "publish")["published_version"] == 2
    assert read_inventory(hosts["c2"].directory)["node"] == read_inventory(cluster.directory)["node"]
    assert "d1" not in list_names(cluster.directory)


def test_outdated_and_pinned_files(fleet):
    cluster, hosts = fleet
    outdated, pinned = (issue_credential(cluster, name, "--operator") for name in ("outdated", "pinned"))
    original_text = (pinned / "cluster.toml").read_text()
    (pinned / "cluster.toml").write_text("pinned = true\n" + original_text)
    cluster.run("cluster", "update-node", "a1", "--rack", "e", "--cluster", hosts["b1"].directory)
    assert "b1" in cluster.run("cluster", "publish", expected_status=3).stderr
    (hosts["b1"].directory / "cluster.toml").write_text(original_text)
    cluster.run("cluster", "publish")
    cluster.run("cluster", "add-node", "d1", "--address", "127.0.0.1:1", "--rack", "d")

    error = cluster.run_json("cluster", "publish", "--cluster", outdated, expected_status=3)
    assert error["error"] == "stale_generation" and "d1" in list_names(outdated)
    cluster.run("node", "list", "--cluster", pinned)
    assert "d1" not in list_names(pinned)
    (hosts["b1"].directory / "cluster.toml").write_text(original_text)
    wait_until(lambda: "d1" in list_names(hosts["b1"].directory), "the node to restore its file")
    (cluster.directory / "cluster.toml").write_text("pinned = true\n" + original_text)
    for command in ("publish", "join-token"):
        assert "pinned = true" in cluster.run("cluster", command, expected_status=3).stderr


@pytest.mark.parametrize("is_saved_first", [False, True])
@pytest.mark.parametrize("has_running_node", [False, True])
def test_edit_that_a_later_version_replaces_is_kept_and_stops_a_publication(fleet, has_running_node, is_saved_first):
    cluster, hosts = fleet
    cluster.run("cluster", "publish", "--cluster", hosts["b1"].directory)
    directory = hosts["a1"].directory if has_running_node else cluster.directory
    cluster.run("node", "list")
    path, kept_path = directory / "cluster.toml", directory / "cluster.toml.unpublished"
    edited_text = path.read_text().replace('rack = "c"', 'rack = "e"') + "# Rack c has moved.\n"
    if is_saved_first:
        path.write_text(edited_text)
    cluster.run("cluster", "add-node", "d1", "--address", "127.0.0.1:1", "--rack", "d",
                "--cluster", hosts["b1"].directory)
    if not is_saved_first:
        path.write_text(edited_text)
    if not has_running_node:
        cluster.run("node", "list")
    wait_until(lambda: "d1" in list_names(directory), "the replacement of the file")

    error = cluster.run_json("cluster", "publish", "--cluster", directory, expected_status=3)
    assert error["error"] == "stale_generation" and str(kept_path) in error["message"]
    assert kept_path.read_text() == edited_text
    path.write_text(path.read_text().replace('rack = "c"', 'rack = "e"'))
    kept_path.unlink()
    assert cluster.run_json("cluster", "publish", "--cluster", directory)["published_version"] == 3
    assert {node["rack"] for node in read_inventory(hosts["b2"].directory)["node"]} == set("abde")
    assert not list(cluster.root.glob("*/*.unpublished"))


def test_published_edit_is_not_kept_whatever_the_order_of_its_nodes(fleet):
    cluster, hosts = fleet
    cluster.run("cluster", "publish")
    path = cluster.directory / "cluster.toml"
    next_entry = 'name = "b1"'
    path.write_text(path.read_text().replace(
        next_entry, f'name = "a3"\naddress = "127.0.0.1:1"\nrack = "a"\n\n[[node]]\n{next_entry}'))
    assert cluster.run("cluster", "publish").stderr == ""
    assert not list(cluster.root.glob("*/*.unpublished"))
    assert cluster.run_json("cluster", "publish")["published_version"] == 3
    assert list_names(hosts["b1"].directory) == sorted([*hosts, "a3"])


@pytest.mark.parametrize("edit_time", ["never", "before a command", "after a command"])
def test_file_without_a_digest_gets_one_and_keeps_its_edit(fleet, edit_time):
    """Version 0.5 writes no digest."""
    cluster, hosts = fleet
    cluster.run("cluster", "publish")
    path = cluster.directory / "cluster.toml"
    path.write_text("\n".join(line for line in path.read_text().splitlines() if not line.startswith("#")))
    if edit_time == "after a command":
        cluster.run("node", "list")
    if edit_time != "never":
        path.write_text(path.read_text().replace('rack = "c"', 'rack = "e"'))
    if edit_time != "after a command":
        cluster.run("node", "list")
    cluster.run("cluster", "add-node", "d1", "--address", "127.0.0.1:1", "--rack", "d",
                "--cluster", hosts["b1"].directory)
    cluster.run("node", "list")
    cluster.run("cluster", "publish", expected_status=0 if edit_time == "never" else 3)
    kept_texts = [kept_path.read_text() for kept_path in cluster.root.glob("*/*.unpublished")]
    assert ['rack = "e"' in text for text in kept_texts] == ([] if edit_time == "never" else [True])


def test_edit_is_kept_if_a_later_version_precedes_the_first_digest(fleet):
    cluster, hosts = fleet
    cluster.run("cluster", "publish")
    path = cluster.directory / "cluster.toml"
    lines = [line for line in path.read_text().splitlines() if not line.startswith("#")]
    edited_text = "\n".join(lines).replace('rack = "c"', 'rack = "e"')
    path.write_text(edited_text)
    cluster.run("cluster", "publish", "--cluster", hosts["b1"].directory)
    cluster.run("node", "list")
    cluster.run("cluster", "publish", expected_status=3)
    assert [kept_path.read_text() for kept_path in cluster.root.glob("*/*.unpublished")] == [edited_text]


def test_uncordon_stops_a_running_removal(fleet):
    cluster, hosts = fleet
    cluster.run("cluster", "publish")
    hosts["a2"].process.send_signal(signal.SIGSTOP)  # Each step of the removal then waits for a timeout.
    removal = cluster.spawn("cluster", "remove-node", "c2")
    wait_until(lambda: "cordoned" in cluster.run("node", "list").stdout or removal.poll() is not None, "the cordon")
    removal.send_signal(signal.SIGSTOP)
    hosts["a2"].process.send_signal(signal.SIGCONT)
    is_uncordoned = cluster.run("node", "uncordon", "c2", expected_status=None).returncode == 0
    if is_uncordoned:
        cluster.create_volume("disk", size="4M", owner="c2")
    removal.send_signal(signal.SIGCONT)
    assert (removal.wait(120) != 0) == is_uncordoned
    cluster.run("node", "list")
    assert ("c2" in list_names(cluster.directory)) == is_uncordoned


def test_removal_without_a_quorum_reports_its_cordon(fleet):
    cluster, hosts = fleet
    cluster.run("cluster", "publish")
    for name in ("a1", "a2", "b1"):
        hosts[name].kill()
    error = cluster.run("cluster", "remove-node", "c2", expected_status=1).stderr
    assert "4 of its 6 voters" in error and "'c2' stays cordoned" in error


def test_nodes_are_voters_after_an_uncordon_without_an_orchestrator(fleet):
    cluster, hosts = fleet
    cluster.run("cluster", "publish")
    for ending in (["node", "uncordon", "--rack", "a"], ["drain", "--rack", "a", "--cancel"]):
        cluster.run("drain", "--rack", "a")
        cluster.run(*ending)
        for name in ("b1", "b2", "c1"):
            hosts[name].kill()
        assert "of its 6 voters" in cluster.run("cluster", "publish", expected_status=1).stderr
        for name in ("b1", "b2", "c1"):
            hosts[name].start()


def test_join_refuses_bad_tokens_and_conflicts_and_can_be_repeated(fleet):
    cluster, hosts = fleet
    host = Host(cluster, "d1")

    def check_refusal(token, expected_text):
        join = host.spawn_join(token)
        assert join.wait() != 0 and expected_text in join.stderr.read()
        assert not host.directory.exists() or not list(host.directory.iterdir())

    expired = cluster.run("cluster", "join-token", "--lifetime", "1ms").stdout
    revoked = cluster.run_json("cluster", "join-token")
    cluster.run("credential", "revoke", revoked["name"])
    token = cluster.run("cluster", "join-token").stdout
    time.sleep(0.01)
    for text, expected_text in ((expired, "expired"), (revoked["token"], "revoked"), (token[:-41], "whole output"),
                                ("", "whole output")):
        check_refusal(text, expected_text)
    cluster.run("cluster", "join-token", "--lifetime", "2d", expected_status=2)

    for _ in range(2):
        assert host.spawn_join(" " + token.strip() + "\r\n").wait() == 0
    assert (host.directory / "credential.toml").stat().st_mode & 0o777 == 0o600
    host.address = "127.0.0.1:1"
    assert host.spawn_join(token).wait() == 3
    foreign = Host(cluster, "e1")
    cluster.run("cluster", "init", "--cluster", foreign.directory)
    join = foreign.spawn_join(token)
    assert join.wait() == 2 and "not replaced" in join.stderr.read()
    assert list_names(hosts["a1"].directory) == sorted([*hosts, "d1"])


def test_revocation_reaches_open_connections_and_a_stopped_node(fleet):
    cluster, hosts = fleet
    cluster.create_volume("disk", size="1M", owner="a1", mirror="b1")
    hypervisor = issue_credential(cluster, "hypervisor", "--volume", "disk")
    handle = connect_nbd(cluster.start_gateway("nbd", "--cluster", hypervisor), "disk")
    handle.pwrite(b"before", 0)
    colleague = issue_credential(cluster, "colleague", "--operator")
    hosts["c2"].kill()
    for name in ("hypervisor", "colleague"):
        assert cluster.run_json("credential", "revoke", name)["unreachable"] == ["c2"]
    with pytest.raises(nbd.Error):
        handle.pwrite(b"after", 0)
    hosts["c2"].start()
    wait_until(lambda: cluster.run("node", "list", "--cluster", colleague, expected_status=None).returncode != 0,
               "every node to refuse the credential")
    cluster.run("cluster", "check")
    for host in hosts.values():
        host.kill()
    hosts["c2"].start()
    assert "revoked" in cluster.run("node", "list", "--cluster", colleague, expected_status=3).stderr


def test_token_revoked_elsewhere_is_refused_by_the_orchestrator(create_cluster):
    cluster = create_cluster(orchestrator=True)
    api = DescribedApi(cluster).copy_with_token("--name", "portal")
    workstation = issue_credential(cluster, "colleague", "--operator")
    shutil.copy(cluster.directory / "cluster.secret", workstation)
    api.call("get", "/nodes")
    cluster.run("orchestrator", "revoke-token", "portal", "--cluster", workstation)
    cluster.restart("orchestrator")
    api.call("get", "/nodes", expected_status=401)


def test_usage_and_audit_log_include_nodes_that_the_local_file_lacks(fleet):
    cluster, hosts = fleet
    billing = issue_credential(cluster, "billing", "--operator")
    new_hosts = [Host(cluster, f"{rack}{index}") for rack in "abc" for index in range(3, 6)]
    for host in new_hosts:
        cluster.run("cluster", "add-node", host.name, "--address", host.address, "--rack", host.rack)
    for host in hosts.values():
        shutil.copy(cluster.directory / "cluster.toml", host.directory)
    for host in new_hosts:
        shutil.copytree(cluster.directory, host.directory, ignore=shutil.ignore_patterns("logs", "cluster.secret"))
        host.start()
    gateway = cluster.start_gateway("nbd", "--retry-timeout", "60s")
    for host in new_hosts:
        cluster.run("volume", "create", f"disk-{host.name}", "--kind", "block", "--size", "4M", "--tenant", "acme",
                    "--owner", host.name)
        connect_nbd(gateway, f"disk-{host.name}").pwrite(bytes(4096 * [1]), 0)
    # Each entry has three copies, so with only one listed node running, most entries are on none that is listed.
    for host in list(hosts.values())[1:]:
        host.kill()
    assert list_names(billing) == sorted(hosts)
    events = cluster.run_json("audit")["events"]
    assert events and cluster.run_json("audit", "--cluster", billing)["events"] == events
    usage = cluster.run_json("tenant", "usage", "acme", "--cluster", billing)
    assert usage["received_bytes"] == len(new_hosts) * 4096
