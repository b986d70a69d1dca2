"""The audit log names who requested each change, and outlasts the volumes and the nodes."""

import getpass
import socket

from harness.api import VOLUME, DescribedApi


def read_events(cluster, *arguments):
    return cluster.run_json("audit", *arguments)["events"]


def summarize_events(events):
    return [(event["action"], event["arguments"], event["outcome"]) for event in events]


def test_each_change_names_its_author(create_cluster):
    cluster = create_cluster(orchestrator=True)
    cluster.environment["USER"] = getpass.getuser()
    api = DescribedApi(cluster)
    cluster.run("credential", "create", "alice", "--operator", "--output", cluster.root / "alice")
    portal = api.copy_with_token("--name", "portal", "--tenant", "acme")
    portal.call("post", "/volumes", {"name": "disk", "kind": "block", "size": "1M"}, expected_status=201)
    cluster.run("credential", "create", "hv1", "--volume", "disk", "--output", cluster.root / "hv1")
    cluster.run("attachment", "take", "disk", "--holder", "hv1", "--cluster", cluster.root / "hv1")
    cluster.run("snapshot", "create", "disk@daily")
    for query in (("scan",), ("volume", "show", "disk"), ("drain", "--node", "n0", "--dry-run"), ("move", "list")):
        cluster.run(*query)
    portal.call("delete", VOLUME, name="disk", expected_status=409)
    cluster.run("volume", "delete", "disk", "--force", "--cluster", cluster.root / "alice")

    events = read_events(cluster, "disk")
    assert summarize_events(events) == [
        ("POST /api/v1/volumes", ['{"name": "disk", "kind": "block", "size": "1M"}'], "done"),
        ("credential create", ["hv1", "--volume", "disk", "--output", str(cluster.root / "hv1")], "done"),
        ("attachment take", ["disk", "--holder", "hv1"], "done"),
        ("snapshot create", ["disk@daily"], "done"),
        ("DELETE /api/v1/volumes/disk", [], "busy"),
        ("volume delete", ["disk", "--force"], "done")]
    assert [(event["credential"], event["token"], event["tenant"]) for event in events[2:]] == [
        ("hv1", None, None), ("administrator", None, None), ("administrator", "portal", "acme"), ("alice", None, None)]
    assert events[-1]["user"] == f"{getpass.getuser()}@{socket.gethostname()}"
    assert read_events(cluster)[1:] == events
    cluster.run("volume", "ranges", "absent", expected_status=None)
    assert read_events(cluster, "portal") == [events[0], events[4]]
    assert read_events(cluster, "--limit", 2) == events[-2:] == api.call("get", "/audit", query="?limit=2")["events"]
    assert read_events(cluster, "--until", "1h") == [] and len(read_events(cluster, "--since", "1h")) == 7
    period = f"?name=disk&start_unix_ms={events[2]['unix_ms']}&end_unix_ms={events[4]['unix_ms']}"
    assert api.call("get", "/audit", query=period)["events"] == events[2:4]
    assert "as alice" in cluster.run("audit", "disk").stdout.splitlines()[-1]
    cluster.run("audit", "--cluster", cluster.root / "hv1", expected_status=1)
    assert "0" in cluster.run("audit", "--limit", 0, expected_status=2).stderr


def test_hostile_text_stays_one_line(cluster):
    cluster.run("volume", "delete", "a\n2027-01-01T00:00:00Z \x1b[2J", expected_status=None)
    assert len(cluster.run("audit").stdout.splitlines()) == 2


def test_killed_command_has_its_event(cluster):
    cluster.create_volume("disk", owner="n0", mirror="n1")
    cluster.set_breakpoint("n3", "seed")
    move = cluster.spawn("move", "disk", "--to", "n3")
    cluster.wait_for_breakpoint("n3")
    move.kill()
    cluster.resume("n3")
    assert summarize_events(read_events(cluster, "n3")) == [("move", ["disk", "--to", "n3"], "started")]


def test_events_outlast_crashes_lost_disks_and_the_drain_of_every_holder(create_cluster):
    cluster = create_cluster(4)
    cluster.pause("n0")
    cluster.kill("n1")
    for index in range(8):
        cluster.run("node", "uncordon" if index % 2 else "cordon", "n2")
    cluster.resume("n0")
    cluster.start("n1")
    names = [f"volume{index}" for index in range(300)]
    cluster.run("volume", "create", *names, "--kind", "file")
    cluster.run("volume", "delete", *names)
    expected_events = read_events(cluster)
    assert [event["outcome"] for event in expected_events] == ["done"] * 10

    for index in range(4):
        cluster.kill(f"n{index}")
    cluster.erase("n3")
    cluster.start_all(8)
    assert read_events(cluster) == expected_events
    old_names = [f"n{index}" for index in range(4)]
    for name in old_names:
        cluster.run("drain", "--node", name)
    for name in old_names:
        cluster.kill(name)
    cluster.kill("n4")
    document = cluster.run_json("audit")
    assert document["events"][:10] == expected_events and document["unreachable"] == [*old_names, "n4"]
    assert [event["action"] for event in read_events(cluster, "volume299")] == ["volume create", "volume delete"]


def test_period_is_listed_whole_and_a_limit_is_reported(create_cluster):
    cluster = create_cluster(orchestrator=True)
    portal = DescribedApi(cluster).copy_with_token("--name", "portal", "--tenant", "acme")
    for _ in range(101):
        portal.call("put", VOLUME + "/export", {"rules": ["x" * 100_000]}, expected_status=404, name="absent")
    period, latest = cluster.run_json("audit", "portal", "--since", "1h"), cluster.run_json("audit", "portal")
    assert (len(period["events"]), period["truncated"]) == (101, False)
    assert (len(latest["events"]), latest["truncated"]) == (100, True)
    assert len(latest["events"][0]["arguments"][0]) < 2000
