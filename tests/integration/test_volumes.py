"""The volume, move and node commands on a cluster with no orchestrator."""

import json
import os
import shutil
from pathlib import Path

import pytest

from harness import wait_until
from harness.block_writer import BlockWriter, connect_nbd


@pytest.fixture(scope="module")
def shared_cluster(create_module_cluster):
    return create_module_cluster(6, racks=3)


def test_volume_is_created_resized_limited_and_deleted(shared_cluster):
    cluster = shared_cluster
    cluster.environment.pop("USER", None)  # As in a service: the initiator then comes from the user database.
    cluster.run("volume", "create", "disk", "--kind", "block", "--size", "1G", "--owner", "n0", "--mirror", "n1")
    refusal = cluster.run_json("volume", "create", "disk", "--kind", "bucket", expected_status=3)
    assert (refusal["error"], refusal["generation"], refusal["state"]) == ("exists", 1, "attached")
    cluster.run("volume", "resize", "disk", "--size", "2G")
    assert "shrink" in cluster.run("volume", "resize", "disk", "--size", "1G", expected_status=3).stderr
    cluster.run("volume", "limit", "disk", "--iops", "500")
    assert cluster.run_json("move", "disk", "--to", "n3")["authoritative"] == ["n3"]
    volume = cluster.run_json("volume", "show", "disk")
    assert (volume["size"], volume["iops_limit"], volume["authoritative"]) == (2 << 30, 500, ["n3"])
    assert volume["witness"] in ("n2", "n5")
    history = cluster.run_json("volume", "history", "disk")["history"]
    assert [entry["cause"] for entry in history] == ["create", "update", "update", "move"]
    assert all(entry["initiator"].startswith(f"{Path('/proc/self').owner()}@") and entry["unix_ms"] > 0
               for entry in history)
    cluster.run("volume", "delete", "disk")
    assert cluster.run_json("volume", "show", "disk", expected_status=3)["error"] == "not_found"
    assert cluster.create_volume("disk")["id"] != volume["id"]


def test_json_lines_are_read_as_editors_save_them(shared_cluster):
    path = shared_cluster.root / "volumes.jsonl"
    path.write_bytes(b'\xef\xbb\xbf{"name": "a", "size": "1m"}\r\n\r\n'
                     b'{"name": "b", "kind": "file", "owner": "n4", "mirror": null}\r\n{"name": "c", "size": 1024}')
    assert shared_cluster.run_json("volume", "create", "--from", path, "--kind", "block")["created"] == ["a", "b", "c"]
    first, second, third = map(shared_cluster.get_volume, "abc")
    assert (first["size"], second["kind"], second["owner"], third["size"]) == (1 << 20, "file", "n4", 1024)


@pytest.mark.parametrize("line, expected_text", [
    ('{"name": "x", "kind": "block"}', "needs a size"),
    ('{"name": "x", "kind": "block", "size": -512}', "-512"),
    ('{"name": "x", "kind": "disk"}', "disk"),
    ('{"name": "<x>", "kind": "file"}', "<x>"),
    ('{"name": "x", "kind": "file", "onwer": "n0"}', "onwer"),
    ('{"name": "x", "kind": "file", "owner": "n0", "mirror": "n0"}', "n0"),
    ('{"name": "x"', "not a JSON object"),
])
def test_invalid_line_is_named_and_nothing_is_created(shared_cluster, line, expected_text):
    path = shared_cluster.root / "invalid.jsonl"
    path.write_text('{"name": "valid", "kind": "file"}\n' + line)
    message = shared_cluster.run("volume", "create", "--from", path, expected_status=2).stderr
    assert "line 2" in message and expected_text in message
    assert shared_cluster.get_volume("valid") is None


def test_racing_creators_create_each_name_once(shared_cluster):
    names = [f"race-{index}" for index in range(30)]
    creators = [shared_cluster.spawn("volume", "create", *names, "--kind", "file", "--json") for _ in range(6)]
    results = [json.loads(creator.communicate()[0]) for creator in creators]
    assert sorted(name for result in results for name in result["created"]) == sorted(names)
    assert {failure["error"] for result in results for failure in result["failed"]} == {"exists"}
    listed_names = [volume["name"] for volume in shared_cluster.scan()["volumes"]]
    assert all(listed_names.count(name) == 1 for name in names)


def test_volume_named_list_moves_in_every_direction(shared_cluster):
    cluster = shared_cluster
    witness = cluster.create_volume("list", owner="n0", mirror="n1")["witness"]
    with BlockWriter(cluster.start_gateway("nbd", "--retry-timeout", "30s"), "list"):
        for options, expected_copies in [(["--to", "n1"], ("n1", "n0")),
                                         (["--from", "n0", "--to", "n3"], ("n1", "n3")),
                                         (["--to", witness], (witness, "n3")),
                                         (["--to", "n4", "--offline"], ("n4", "n3"))]:
            volume = cluster.run_json("move", "list", *options)
            assert (volume["owner"], volume["mirror"], volume["state"]) == (*expected_copies, "attached")
    assert cluster.run_json("move", "list") == {"moves": []}
    assert cluster.run_json("verify", "list")["volumes"][0]["compared_bytes"] > 0
    for options, expected_error in [(["--to", "n0", "--generation", "1"], "stale_generation"),
                                    (["--to", "n4"], "wrong_state"),
                                    (["--to", "n1", "--from", "n0"], "wrong_state"),
                                    (["--to", "n9"], "not_found")]:
        assert cluster.run_json("move", "list", *options, expected_status=3)["error"] == expected_error


def test_cordon_with_an_empty_rack_name_is_a_usage_error(cluster):
    for command in ("cordon", "uncordon"):
        assert "--rack" in cluster.run("node", command, "--rack", "", expected_status=2).stderr


def test_cordoned_node_gets_no_role(cluster):
    cluster.run("node", "cordon", "n0")
    cluster.run("volume", "create", *"abcdef", "--kind", "file")
    node = cluster.run_json("node", "list")["nodes"][0]
    assert (node["state"], node["owner_count"], node["mirror_count"], node["witness_count"]) == ("cordoned", 0, 0, 0)
    cluster.run("move", "a", "--to", "n0", expected_status=3)
    cluster.run("node", "uncordon", "n0")
    cluster.run("move", "a", "--to", "n0")


def test_unresponsive_members_make_volume_unknown_until_they_are_retired(create_cluster):
    cluster = create_cluster(5, orchestrator=True)
    witness = cluster.create_volume("disk", owner="n0", mirror="n1")["witness"]
    gateway = cluster.start_gateway("nbd", "--retry-timeout", "30s")
    connect_nbd(gateway, "disk").pwrite(b"x" * 4096, 0)
    cluster.kill(witness)
    cluster.kill("n0")
    volume = cluster.get_volume("disk")
    assert (volume["state"], volume["owner"], volume["needed_nodes"]) == ("unknown", None, ["n0", witness])
    assert "disk: unknown without n0" in cluster.run("status").stdout
    cluster.run("volume", "create", "disk", "--kind", "file", expected_status=1)
    assert witness in cluster.run("node", "retire", "n0", expected_status=1).stderr
    assert cluster.run_json("node", "retire", "n0", witness, "--powered-off")["volumes"] == [
        {"name": "disk", "generation": 1, "surviving_copies": ["n1"], "cross_checked": False,
         "may_lose_backfill": False}]
    assert cluster.wait_until_healthy("disk")["owner"] == "n1"
    assert connect_nbd(gateway, "disk").pread(4096, 0) == b"x" * 4096


def test_retire_prints_its_warning_on_a_separate_line(cluster):
    cluster.run("node", "cordon", "n3")  # As the witness, it would report the volume.
    cluster.create_volume("disk", owner="n0", mirror="n1")
    for name in ("n0", "n1", "n2"):
        cluster.kill(name)
    command = ("node", "retire", "n0", "n1", "n2")
    assert "--powered-off" in cluster.run(*command, expected_status=1).stderr
    assert "\nThe name index cannot be read" in cluster.run(*command, "--powered-off").stdout


def test_retire_replaces_the_registrars(create_cluster):
    cluster = create_cluster(7, racks=7)
    cluster.create_volume("first", owner="n5", mirror="n6")
    for name in ("n0", "n1", "n2"):
        cluster.kill(name)
    assert "keeps retired registrars" not in cluster.run("node", "retire", "n0", "n1", "n2", "--powered-off").stderr
    cluster.kill("n3")
    cluster.create_volume("second")
    assert "exists" in cluster.run("volume", "create", "first", "--kind", "file", expected_status=3).stderr


def test_retire_replaces_a_retired_majority_of_registrars(create_cluster):
    cluster = create_cluster(9, racks=9)
    cluster.create_volume("first", owner="n7", mirror="n8")
    names = ("n0", "n1", "n2", "n3", "n4")
    for name in names:
        cluster.kill(name)
    assert "keeps retired registrars" not in cluster.run("node", "retire", *names, "--powered-off").stderr
    cluster.kill("n5")
    cluster.create_volume("second")


def test_retire_does_not_count_an_erased_copy_as_a_survivor(cluster):
    cluster.create_volume("disk", owner="n0", mirror="n1")
    cluster.run("cluster", "down")
    shutil.rmtree(cluster.get_process("n0")["data_directory"])
    for name in ("n0", "n2", "n3"):
        cluster.start(name)
    [volume] = cluster.run_json("node", "retire", "n1", "--dry-run")["volumes"]
    assert (volume["surviving_copies"], volume["cross_checked"]) == ([], False)


@pytest.mark.root
def test_retire_warns_of_an_incomplete_survivor(create_cluster):
    cluster = create_cluster(3, link_rate="1gbit")
    cluster.create_volume("disk", size="64M", owner="n0", mirror="n1")
    connect_nbd(cluster.start_gateway("nbd"), "disk").pwrite(os.urandom(32 << 20), 0)
    cluster.run("cluster", "throttle", "n2", "2mbit")
    cluster.kill("n0")
    cluster.run("verb", "failover", "disk", "--node", "n1", "--generation", 1)
    wait_until(lambda: cluster.get_volume("disk")["complete_copies"] == ["n1"])
    assert "NO:" not in cluster.run("node", "retire", "n0", "--dry-run").stdout
    cluster.kill("n1")
    assert "NO: the survivor may be incomplete" in cluster.run("node", "retire", "n0", "n1", "--dry-run").stdout


def test_status_warns_when_unreachable_nodes_may_hide_volumes(cluster):
    cluster.create_volume("disk")
    assert "not counted" not in cluster.run("status").stdout
    cluster.run("cluster", "down")
    status = cluster.run("status").stdout
    assert "may hold volumes that are not counted" in status and "none that is known" in status


@pytest.mark.parametrize("name", ["acme\u00a0", "ac\u200bme", "\ufeffacme", "acme "])
def test_name_with_an_invisible_character_is_refused(shared_cluster, tmp_path, name):
    disk_name = f"disk-{name.encode().hex()}"
    shared_cluster.create_volume(disk_name)
    for words in (["volume", "create", "invisible", "--kind", "bucket", "--tenant", name],
                  ["attachment", "take", disk_name, "--holder", name],
                  ["credential", "create", name, "--volume-name", "invisible", "--output", tmp_path / "credential"]):
        assert "no invisible character" in shared_cluster.run(*words, expected_status=2).stderr
