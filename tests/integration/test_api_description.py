"""A provisioning system's use of the HTTP API. Every exchange is checked against the served OpenAPI description."""

import os
import re

import nbd
import pytest

from harness import REPOSITORY, wait_until
from harness.api import DRAIN, MAINTENANCE, METHODS, SNAPSHOT, SNAPSHOTS, TENANT, VOLUME, DescribedApi
from harness.block_writer import BlockWriter, connect_nbd
from harness.nfs_client import OK, NfsClient
from harness.s3 import S3Endpoint, expect_s3_error


@pytest.fixture(scope="module")
def idle_api(create_module_cluster):
    cluster = create_module_cluster(3, orchestrator=True)
    cluster.create_volume("idle", size="1M")
    return DescribedApi(cluster)


def restore_snapshot_through_api(api, gateway, name):
    snapshot = {"name": name, "snapshot": "2027-01-01T00:00"}
    handle = connect_nbd(gateway, name)
    handle.pwrite(b"old", 2 << 20)
    created = api.call("post", SNAPSHOTS, {"name": snapshot["snapshot"]}, expected_status=201, name=name)
    assert api.call("get", SNAPSHOTS, name=name)["snapshots"] == [created]
    handle.pwrite(b"new", 2 << 20)
    assert api.call("post", SNAPSHOT + "/restore", expected_status=409, **snapshot)["error"] == "busy"
    handle.shutdown()
    api.call("post", SNAPSHOT + "/restore", expected_status=202, **snapshot)
    wait_until(lambda: api.call("get", SNAPSHOTS, name=name)["restore"] is None, "the end of the restore")
    handle = connect_nbd(gateway, name)
    assert handle.pread(3, 2 << 20) == b"old"
    handle.shutdown()
    assert "snapshot" in api.call("delete", VOLUME, name=name, expected_status=409)["message"]
    api.call("delete", SNAPSHOT, query="?force=false", **snapshot)


def reset_attachment_through_api(api, gateway, name):
    connect_nbd(gateway, name).pwrite(b"unclosed", 0)
    wait_until(lambda: "attachment reset" in api.call("delete", VOLUME, name=name, expected_status=409)["message"],
               "the refusal for the record")
    assert api.call("post", VOLUME + "/attachment/reset", name=name) == {"reset": name}
    api.call("delete", VOLUME, name=name)


def hand_over_disk_through_api(api):
    """Two hypervisors get credentials for a disk, and the second takes it from the first."""
    cluster = api.cluster
    api.call("post", "/volumes", {"name": "vm", "kind": "block", "size": "1M"}, expected_status=201)
    gateways = {}
    for holder in ("hv1", "hv2"):
        directory = cluster.root / holder
        directory.mkdir()
        credential = api.call("post", "/credentials", {"name": holder, "volumes": ["vm"]}, expected_status=201)
        for name, text in credential["files"].items():
            (directory / name).write_text(text)
        gateways[holder] = cluster.start_gateway("nbd", "--cluster", directory, "--exclusive", holder)
    with pytest.raises(nbd.Error):
        connect_nbd(gateways["hv1"], "disk")
    export = api.call("post", VOLUME + "/attachment/take", {"holder": "hv1"}, name="vm")["export"]
    first = connect_nbd(gateways["hv1"], export)
    first.pwrite(b"first", 0)
    assert api.call("post", VOLUME + "/attachment/share", {"holder": "hv2"}, name="vm")["second_holder"] == "hv2"
    second = connect_nbd(gateways["hv2"], export)
    assert second.pread(5, 0) == b"first"
    api.call("post", VOLUME + "/attachment/take", {"holder": "hv2"}, name="vm")
    with pytest.raises(nbd.Error):
        first.pwrite(b"stale", 0)
    assert api.call("get", VOLUME + "/attachment", name="vm") == cluster.run_json("attachment", "show", "vm")
    assert api.call("post", VOLUME + "/attachment/release", name="vm")["holder"] is None
    assert api.call("delete", "/credentials/{name}", name="hv2")["node_count"] == 8
    with pytest.raises(nbd.Error):
        second.pread(5, 0)
    api.call("post", "/credentials", {"name": "hv2", "volumes": ["vm"]}, expected_status=400)
    for gateway in gateways.values():
        gateway.stop()
    api.call("delete", VOLUME, query="?force=true", name="vm")


def export_tree_through_api(api):
    api.call("post", "/volumes", {"name": "tree", "kind": "file"}, expected_status=201)
    gateway = api.cluster.start_gateway("nfs")
    assert api.call("put", VOLUME + "/export", {"rules": []}, name="tree")["rules"] == []
    assert NfsClient(gateway).try_mount("/tree")[0] != OK
    rules = [f"10.0.{index}.0/24,no_root_squash" for index in range(200)] + ["127.0.0.1"]
    stored = api.call("put", VOLUME + "/export", {"rules": rules}, name="tree")
    assert api.call("get", VOLUME + "/export", name="tree") == stored == api.cluster.run_json("export", "show", "tree")
    assert NfsClient(gateway).try_mount("/tree")[0] == OK
    gateway.stop()
    api.call("delete", VOLUME, query="?force=true", name="tree")


def manage_keys_through_api(api):
    endpoint = S3Endpoint(api.cluster)
    api.call("post", "/volumes", {"name": "photos", "kind": "bucket", "tenant": "acme"}, expected_status=201)
    assert [volume["name"] for volume in api.call("get", "/volumes", query="?tenant=acme")["volumes"]] == ["photos"]
    assert api.call("get", TENANT + "/keys", tenant="acme") == {"keys": []}
    writer_key = api.call("post", TENANT + "/keys", expected_status=201, tenant="acme")
    reader_key = api.call("post", VOLUME + "/keys", {"read_only": True}, expected_status=201, name="photos")
    writer, reader = endpoint.create_client(writer_key), endpoint.create_client(reader_key)
    api.call("put", TENANT + "/quota", {"size": "1K"}, tenant="acme")
    writer.put_object(Bucket="photos", Key="a", Body=b"content")
    with expect_s3_error("QuotaExceeded"):
        writer.put_object(Bucket="photos", Key="b", Body=bytes(2048))
    assert api.call("get", TENANT + "/quota", tenant="acme") == api.cluster.run_json("tenant", "quota", "acme")
    assert reader.get_object(Bucket="photos", Key="a")["Body"].read() == b"content"
    with expect_s3_error("AccessDenied"):
        reader.delete_object(Bucket="photos", Key="a")
    api.call("post", TENANT + "/suspend", tenant="acme")
    with expect_s3_error("AccountProblem"):
        reader.get_object(Bucket="photos", Key="a")
    assert api.call("get", TENANT, tenant="acme")["suspended"]
    api.call("post", TENANT + "/resume", tenant="acme")
    [listed] = api.call("get", "/tenants")["tenants"]
    assert (listed["bucket_quota"], listed["sent_bytes"]) == (1024, len(b"content"))
    assert api.call("get", TENANT + "/usage", tenant="acme") == api.cluster.run_json("tenant", "usage", "acme")
    assert api.call("get", VOLUME + "/keys", name="photos") == api.cluster.run_json("key", "list", "--volume", "photos")
    api.call("delete", VOLUME + "/keys/{access_key}", name="photos", access_key=reader_key["access_key"])
    api.call("delete", TENANT + "/keys/{access_key}", tenant="acme", access_key=writer_key["access_key"])
    for client in (writer, reader):
        with expect_s3_error("InvalidAccessKeyId"):
            client.get_object(Bucket="photos", Key="a")
    endpoint.gateway.stop()
    api.call("delete", VOLUME, query="?force=true", name="photos")


def restart_rack_through_api(api, writer):
    rack = {"scope": "rack", "name": "r1"}
    assert [node["state"] for node in api.call("put", MAINTENANCE, **rack)["nodes"]] == ["maintenance"] * 2
    for name in ("n1", "n5"):
        api.cluster.restart(name)
    writer.wait_for_progress()
    assert [node["state"] for node in api.call("delete", MAINTENANCE, **rack)["nodes"]] == ["active"] * 2
    assert api.call("get", VOLUME, name="disk")["mirror"] == "n1"


def test_provisioning_uses_every_described_operation(create_cluster):
    cluster = create_cluster(8, racks=4, orchestrator=True)
    api = DescribedApi(cluster)
    specification = {"name": "disk", "kind": "block", "size": "16M", "owner": "n0", "mirror": "n1"}
    assert api.call("post", "/volumes", specification, expected_status=201)["owner"] == "n0"
    assert api.call("post", "/volumes", specification, expected_status=409)["error"] == "exists"
    sharded = api.call("post", "/volumes", {"name": "large", "kind": "block", "size": 3 << 20, "shard_size": "1M"},
                       expected_status=201)
    assert len(sharded["shards"]) == 3
    shard = sharded["shards"][2]
    for verb in ("detach", "attach"):
        api.call("post", VOLUME + "/verbs/{verb}", {"node": shard["owner"], "generation": 1, "shard": 2},
                 name="large", verb=verb)
    assert api.call("get", VOLUME + "/history", query="?shard=2", name="large")["history"][-1]["cause"] == "attach"
    api.call("patch", VOLUME, {"size": "32M", "iops_limit": 90000}, name="disk")
    volume = api.call("get", VOLUME, name="disk")
    assert (volume["size"], volume["iops_limit"]) == (32 << 20, 90000)

    rack = {"scope": "rack", "name": "r0"}
    gateway = cluster.start_gateway("nbd", "--retry-timeout", "60s")
    restore_snapshot_through_api(api, gateway, "large")
    api.call("post", "/volumes", {"name": "unclosed", "kind": "block", "size": "1M"}, expected_status=201)
    reset_attachment_through_api(api, gateway, "unclosed")
    hand_over_disk_through_api(api)
    export_tree_through_api(api)
    with BlockWriter(gateway, "disk", 16 << 20) as writer:
        restart_rack_through_api(api, writer)
        preview = api.call("get", DRAIN, **rack)
        assert (preview["state"], preview["remaining_bytes"] >> 20, preview["obstacle"]) == ("none", 16, None)
        assert api.call("put", DRAIN, {"rate_limit": "128K"}, expected_status=202, **rack)["nodes"] == ["n0", "n4"]
        wait_until(lambda: any(move["volume"] == "disk" for move in api.call("get", "/moves")["moves"]), "the move")
        api.call("patch", DRAIN, {"paused": True}, **rack)
        api.wait_for_drain("paused", **rack)
        assert any(volume["move"] for volume in api.call("get", "/scan")["volumes"])
        assert api.call("delete", DRAIN, **rack)["aborted_move_count"] >= 1
        assert {node["state"] for node in api.call("get", "/nodes")["nodes"]} == {"active"}

        api.call("put", DRAIN, {"rate_limit": "128K"}, expected_status=202, **rack)
        cluster.restart("orchestrator")
        assert api.call("get", DRAIN, **rack)["state"] == "draining"
        api.call("patch", DRAIN, {"rate_limit": 0}, **rack)
        api.wait_for_drain("drained", **rack)
        for name in ("n0", "n4"):
            cluster.kill(name)
        assert api.call("get", "/status")["volume_counts"]["attached"] == 2
        assert api.call("delete", VOLUME, name="disk", expected_status=409)["error"] == "busy"
        writer.wait_for_progress()
    api.call("delete", VOLUME, query="?force=true", name="disk")
    api.call("delete", VOLUME, name="large")
    assert api.call("get", "/scan")["volumes"] == []
    manage_keys_through_api(api)
    assert api.call("get", "/audit", query="?name=large")["events"][-1]["action"] == "DELETE /api/v1/volumes/large"
    assert api.successful_operations == api.list_operations()


def test_drain_of_a_dead_node_does_not_wait_for_the_grace_period(create_cluster):
    cluster = create_cluster(5, orchestrator=True)
    api = DescribedApi(cluster)
    cluster.create_volume("disk", owner="n0", mirror="n1")
    connect_nbd(cluster.start_gateway("nbd"), "disk").pwrite(os.urandom(1 << 20), 0)
    cluster.kill("n1")
    node = {"scope": "node", "name": "n1"}
    assert api.call("get", DRAIN, **node)["state"] == "none"
    api.call("put", DRAIN, expected_status=202, **node)
    api.wait_for_drain("drained", **node)
    volume = api.call("get", VOLUME, name="disk")
    assert len(volume["complete_copies"]) == 2 and "n1" not in (volume["mirror"], volume["witness"])


def test_description_has_every_route_and_method(idle_api):
    source = (REPOSITORY / "src/orchestrator/api.cpp").read_text()
    routes = {(method.lower(), path) for method, path in re.findall(r'\{"([A-Z]+)", "/api/v1(/[^"]*)"', source)}
    assert routes == {(method, re.sub(r"\{\w+\}", "*", path)) for method, path in idle_api.list_operations()}
    for path, item in idle_api.description["paths"].items():
        response, _ = idle_api.send_request("options", path)
        assert response.status == 405
        assert set(response.headers["Allow"].lower().split(", ")) - {"head"} == set(item) & set(METHODS)


def test_changes_need_the_write_token_even_on_loopback(idle_api):
    read_token = idle_api.cluster.run("orchestrator", "token", "--read-only").stdout.strip()
    form_headers = {"Origin": "http://other.example", "Content-Type": "text/plain", "Cookie": f"token={idle_api.token}"}
    for method, template in idle_api.list_operations():
        path = template.format(name="n0" if "{scope}" in template else "idle", scope="node", verb="detach",
                               snapshot="s", tenant="acme", access_key="key")
        for headers, expected_status in [(form_headers, 401), ({"Authorization": f"Bearer {read_token}"}, 403)]:
            if method != "get":
                response, _ = idle_api.send_request(method, path, {"name": "new", "kind": "file"}, headers)
                assert response.status == expected_status
                assert "Access-Control-Allow-Origin" not in response.headers
    assert [volume["name"] for volume in idle_api.cluster.scan()["volumes"]] == ["idle"]


@pytest.mark.parametrize("method, template, body, parameters, expected_status, expected_text", [
    ("post", "/volumes", {"name": "a", "kind": "block"}, {}, 400, "needs a size"),
    ("post", "/volumes", {"name": "a", "kind": "file", "sise": 1}, {}, 400, "sise"),
    ("post", "/volumes", {"name": "tenant_keys.a", "kind": "bucket"}, {}, 400, "reserved"),
    ("patch", VOLUME, {"size": 512}, {}, 400, "shrink"),
    ("patch", VOLUME, {"size": "2X"}, {}, 400, "2X"),
    ("patch", VOLUME, {"size": -1}, {}, 400, "-1"),
    ("patch", VOLUME, None, {}, 400, "required"),
    ("delete", VOLUME, None, {"name": "tenant_keys.a", "query": "?force=true"}, 400, "reserved"),
    ("delete", VOLUME, None, {"query": "?force=yes"}, 400, "yes"),
    ("delete", VOLUME, None, {"query": "?dry_run=true"}, 400, "dry_run"),
    ("delete", VOLUME, {"dry_run": True}, {}, 400, "dry_run"),
    ("delete", VOLUME, None, {"name": "absent"}, 404, "absent"),
    ("post", SNAPSHOTS, {"name": "a/b"}, {}, 400, "a/b"),
    ("post", SNAPSHOTS, None, {}, 400, "snapshot name"),
    ("post", SNAPSHOTS, {"name": "a", "dry_run": True}, {}, 400, "dry_run"),
    ("get", SNAPSHOTS, None, {"name": "absent"}, 404, "absent"),
    ("delete", SNAPSHOT, None, {"snapshot": "absent"}, 404, "absent"),
    ("post", SNAPSHOT + "/restore", None, {"snapshot": "absent"}, 404, "absent"),
    ("post", SNAPSHOT + "/restore", {"dry_run": True}, {"snapshot": "absent"}, 400, "dry_run"),
    ("post", VOLUME + "/attachment/reset", None, {"name": "absent"}, 404, "absent"),
    ("post", VOLUME + "/attachment/take", None, {}, 400, "holder"),
    ("post", VOLUME + "/attachment/release", {"holder": "a"}, {}, 400, "holder"),
    ("put", VOLUME + "/export", {"rules": "10.0.0.1"}, {}, 400, "array of strings"),
    ("put", VOLUME + "/export", {"rules": ["10.0.0.256"]}, {}, 400, "10.0.0.256"),
    ("put", VOLUME + "/export", {"rules": []}, {}, 400, "block"),
    ("put", VOLUME + "/export", None, {}, 400, "required"),
    ("post", VOLUME + "/keys", None, {}, 400, "buckets"),
    ("post", TENANT + "/keys", None, {"tenant": "a%20b"}, 400, "a b"),
    ("delete", TENANT + "/keys/{access_key}", None, {"tenant": "a", "access_key": "nonsense"}, 404, "nonsense"),
    ("put", TENANT + "/quota", None, {"tenant": "a"}, 400, "required"),
    ("post", "/credentials", {"name": "hv", "volumes": ["absent"]}, {}, 404, "absent"),
    ("post", "/credentials", {"name": "hv", "volumes": []}, {}, 400, "required"),
    ("put", MAINTENANCE, {"dry_run": True}, {"name": "n0"}, 400, "dry_run"),
    ("put", MAINTENANCE, None, {"name": "n9"}, 404, "n9"),
    ("put", DRAIN, {"dry_run": True}, {"name": "n0"}, 400, "dry_run"),
    ("put", DRAIN, None, {"name": "n0", "query": "?dry_run=true"}, 400, "dry_run"),
    ("put", DRAIN, None, {"name": "n0"}, 503, "host"),
    ("put", DRAIN, None, {"scope": "rack", "name": "r%209"}, 404, "r 9"),
    ("put", DRAIN, None, {"scope": "row"}, 404, "row"),
    ("patch", DRAIN, {"paused": True}, {"name": "n0"}, 409, "no drain"),
    ("delete", DRAIN, None, {"name": "n0"}, 409, "no drain"),
])
def test_refused_request_names_its_cause_and_changes_nothing(idle_api, method, template, body, parameters,
                                                             expected_status, expected_text):
    error = idle_api.call(method, template, body, expected_status=expected_status,
                          **{"scope": "node", "name": "idle", **parameters})
    assert expected_text in error["message"]
    assert [(volume["name"], volume["generation"]) for volume in idle_api.cluster.scan()["volumes"]] == [("idle", 1)]
    assert {node["state"] for node in idle_api.call("get", "/nodes")["nodes"]} == {"active"}


def test_drain_is_not_accepted_while_no_node_answers(create_cluster):
    cluster = create_cluster(4, orchestrator=True)
    api = DescribedApi(cluster)
    for index in range(4):
        cluster.kill(f"n{index}")
    assert api.call("put", DRAIN, scope="node", name="n0", expected_status=503)["error"] == "unreachable"


def test_change_that_reaches_only_some_nodes_is_no_refusal(create_cluster):
    cluster = create_cluster(8, racks=4, orchestrator=True)
    api = DescribedApi(cluster)
    cluster.kill("n4")
    api.call("put", DRAIN, scope="rack", name="r0", expected_status=202)
    for method, body in (("patch", {"paused": True}), ("delete", None)):
        assert "n4" in api.call(method, DRAIN, body, scope="rack", name="r0", expected_status=504)["message"]
    assert api.call("get", "/nodes")["nodes"][0]["state"] == "active"


def test_drain_of_a_dead_node_outlasts_its_orchestrator_and_the_return_of_the_node(create_cluster):
    cluster = create_cluster(5, orchestrator=True)
    cluster.create_volume("disk", size="1M", owner="n0", mirror="n1")
    api = DescribedApi(cluster)
    target = {"scope": "node", "name": "n0"}
    cluster.kill("n0")
    cluster.kill("n1")  # The first orchestrator cannot finish the drain.
    api.call("put", DRAIN, expected_status=202, **target)
    api.call("delete", DRAIN, expected_status=504, **target)
    assert api.call("get", DRAIN, **target)["state"] == "none"
    api.call("put", DRAIN, expected_status=202, **target)
    cluster.restart("orchestrator")
    assert api.call("get", DRAIN, **target)["state"] == "blocked"
    cluster.start("n1")
    cluster.start("n0")
    api.wait_for_drain("drained", **target)
    volume = cluster.wait_until_healthy("disk")
    assert "n0" not in (volume["owner"], volume["mirror"], volume["witness"])
    assert api.call("get", "/nodes")["nodes"][0]["state"] != "active"
    api.call("delete", DRAIN, **target)
    assert api.call("get", DRAIN, **target)["state"] == "none"
