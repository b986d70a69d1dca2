"""A token that is limited to one tenant reads and changes nothing of another, on any route."""

import itertools
import json
import threading

import pytest

from harness.api import SNAPSHOTS, TENANT, VOLUME, DescribedApi

KINDS = ("block", "file", "bucket")
# A valid body for each operation that needs one, so that only the authorization can refuse it.
BODIES = {
    ("patch", VOLUME): {"size": "8M"},
    ("post", SNAPSHOTS): {"name": "new"},
    ("post", VOLUME + "/attachment/take"): {"holder": "new"},
    ("post", VOLUME + "/attachment/share"): {"holder": "new"},
    ("put", VOLUME + "/export"): {"rules": ["10.0.0.1"]},
    ("put", TENANT + "/quota"): {"size": "1T"},
    ("post", "/volumes"): {"name": "new", "kind": "file", "size": "1M", "tenant": "other"},
    ("post", "/credentials"): {"name": "new", "volumes": ["other-block"]},
}


@pytest.fixture(scope="module")
def operator(create_module_cluster):
    api = DescribedApi(create_module_cluster(4, orchestrator=True))
    for prefix, kind in itertools.product(("acme", "other", "unowned"), KINDS):
        tenant = {} if prefix == "unowned" else {"tenant": prefix}
        name = f"{prefix}-{kind}"
        api.call("post", "/volumes", {"name": name, "kind": kind, "size": "1M", **tenant}, expected_status=201)
        api.call("post", VOLUME + "/keys" if kind == "bucket" else SNAPSHOTS,
                 None if kind == "bucket" else {"name": "daily"}, expected_status=201, name=name)
    api.call("post", TENANT + "/keys", expected_status=201, tenant="other")
    api.call("put", TENANT + "/quota", {"size": "1G"}, tenant="other")
    return api


@pytest.fixture
def acme(operator):
    return operator.copy_with_token("--name", "portal", "--tenant", "acme")


def read_foreign_state(api):
    state = [[(volume["name"], volume["id"], volume["generation"], volume["size"])
              for volume in api.call("get", "/scan")["volumes"] if volume["tenant"] != "acme"
              and volume["name"] != "tenant_keys.acme"],
             [node["state"] for node in api.call("get", "/nodes")["nodes"]],
             api.call("get", TENANT + "/keys", tenant="other"), api.call("get", TENANT, tenant="other")]
    for prefix in ("other", "unowned"):
        state += [api.call("get", VOLUME + suffix, name=f"{prefix}-{kind}") for kind, suffix in (
            ("block", "/attachment"), ("block", "/snapshots"), ("file", "/export"), ("file", "/snapshots"),
            ("bucket", "/keys"))]
    return state


def test_no_route_reads_or_changes_anything_foreign(operator, acme):
    before = read_foreign_state(operator)
    access_keys = [key["access_key"] for key in operator.cluster.run_json("key", "list")["keys"]
                   if not key["access_key"].endswith(("-acme", "-acme-bucket"))]
    names = [f"{prefix}-{kind}" for prefix in ("other", "unowned") for kind in KINDS] + ["tenant_keys.other"]
    for method, template in sorted(operator.list_operations() - {("get", "/openapi.yaml")}):
        is_open = operator.description["paths"][template][method].get("tags") == ["tenant"]
        for name, access_key in itertools.product(["n0"] if "{scope}" in template else names,
                                                  access_keys if "{access_key}" in template else [None]):
            parameters = {"tenant": "other", "scope": "node", "verb": "detach", "snapshot": "daily",
                          "access_key": access_key, "expected_status": None}
            document = acme.call(method, template, BODIES.get((method, template)), name=name, **parameters)
            if is_open and template.startswith(VOLUME):
                absence = acme.call(method, template, BODIES.get((method, template)), name="absent", **parameters)
                assert absence["error"] == "not_found"
                assert json.dumps(document) == json.dumps(absence).replace("absent", name)
            elif is_open and method == "get" and "{" not in template:
                assert "other" not in json.dumps(document) and "unowned" not in json.dumps(document)
            else:
                assert "limited to tenant 'acme'" in document["message"], (method, template)
    for access_key in access_keys:
        for template in (VOLUME, TENANT):
            acme.call("delete", template + "/keys/{access_key}", name="acme-bucket", tenant="acme",
                      access_key=access_key, expected_status=404)
    acme.call("get", "/volumes", query="?tenant=other", expected_status=403)
    acme.call("post", "/volumes", {"name": "copy", "from_snapshot": "other-block@daily"}, expected_status=404)
    for path in ("/metrics", "/dashboard/fleet", "/dashboard/history/other-block"):
        headers = {"Authorization": f"Bearer {acme.token}"}
        assert acme.send_request("get", path, headers=headers, prefix="")[0].status == 403
    assert read_foreign_state(operator) == before


def test_operations_without_the_tag_are_refused_for_own_resources_too(operator, acme):
    for method, template in operator.list_operations():
        if "tags" not in operator.description["paths"][template][method]:
            acme.call(method, template, BODIES.get((method, template)), expected_status=403, name="acme-block",
                      tenant="acme", scope="node", verb="detach")


def test_tenant_manages_its_own_volumes(acme):
    created = acme.call("post", "/volumes", {"name": "acme-clone", "from_snapshot": "acme-block@daily"},
                        expected_status=201)
    assert created["tenant"] == "acme"
    assert [volume["name"] for volume in acme.call("get", "/volumes")["volumes"]] == [
        "acme-block", "acme-bucket", "acme-clone", "acme-file"]
    assert acme.call("patch", VOLUME, {"size": "2M"}, name="acme-clone")["size"] == 2 << 20
    acme.call("post", SNAPSHOTS, {"name": "first"}, expected_status=201, name="acme-clone")
    assert acme.call("post", VOLUME + "/attachment/take", {"holder": "hv"}, name="acme-clone")["holder"] == "hv"
    assert acme.call("put", VOLUME + "/export", {"rules": []}, name="acme-file")["rules"] == []
    for template in (VOLUME, TENANT):
        scope = {"name": "acme-bucket", "tenant": "acme"}
        access_key = acme.call("post", template + "/keys", expected_status=201, **scope)["access_key"]
        acme.call("delete", template + "/keys/{access_key}", access_key=access_key, **scope)
    acme.call("delete", VOLUME, query="?force=true", name="acme-clone")


@pytest.mark.parametrize("method, template, body", [
    ("patch", VOLUME, {"iops_limit": 0}),
    ("patch", VOLUME, {"tenant": "other"}),
    ("patch", VOLUME, {"size": "1G", "shard_size": "1M"}),
    ("post", "/volumes", {"name": "new", "kind": "file", "owner": "n0"}),
    ("post", "/volumes", {"name": "new", "kind": "block", "size": "1G", "shard_size": "1M"}),
])
def test_limits_and_placement_are_the_operators(acme, method, template, body):
    acme.call(method, template, body, expected_status=403, name="acme-block")


def test_bucket_is_deleted_only_through_s3(acme):
    assert "S3" in acme.call("delete", VOLUME, query="?force=true", expected_status=403, name="acme-bucket")["message"]


def test_volume_count_is_limited(create_cluster):
    cluster = create_cluster(orchestrator=True)
    cluster.run("volume", "create", *(f"tree{index}" for index in range(999)), "--kind", "file", "--tenant", "acme")
    api = DescribedApi(cluster).copy_with_token("--tenant", "acme")
    api.call("post", "/volumes", {"name": "last", "kind": "bucket"}, expected_status=201, idempotency_key="last")
    assert api.call("post", "/volumes", {"name": "more", "kind": "bucket"}, expected_status=409)["error"] == "no_space"
    api.call("post", "/volumes", {"name": "last", "kind": "bucket"}, expected_status=201, idempotency_key="last")


def test_tenant_cannot_displace_a_foreign_bucket(operator, acme):
    before = read_foreign_state(operator)
    error = acme.call("post", "/volumes", {"name": "other-bucket", "kind": "file"}, expected_status=409)
    assert error["error"] == "exists"
    assert read_foreign_state(operator) == before


def test_disk_opens_no_key_of_the_bucket_that_it_has_displaced(operator, acme):
    operator.call("post", "/volumes", {"name": "shared", "kind": "bucket", "tenant": "other"}, expected_status=201)
    key = operator.call("post", VOLUME + "/keys", expected_status=201, name="shared")
    operator.call("post", "/volumes", {"name": "shared", "kind": "file", "size": "1M", "tenant": "acme"},
                  expected_status=201)
    acme.call("get", VOLUME + "/keys", expected_status=400, name="shared")
    acme.call("post", VOLUME + "/keys", expected_status=400, name="shared")
    listed = operator.call("get", VOLUME + "/keys", name="tenant_bucket.shared")["keys"]
    assert [entry["access_key"] for entry in listed] == [key["access_key"]]
    for name in ("shared", "tenant_bucket.shared"):
        operator.call("delete", VOLUME, query="?force=true", name=name)


def test_request_never_reaches_the_next_volume_with_the_name(operator, acme):
    stopped = threading.Event()

    def send_changes(method, template):
        api = acme.copy_with_token("--tenant", "acme")
        while not stopped.is_set():
            api.call(method, template, BODIES[method, template], expected_status=None, name="reused")

    threads = [threading.Thread(target=send_changes, args=operation) for operation in (
        ("patch", VOLUME), ("post", SNAPSHOTS), ("put", VOLUME + "/export"))]
    for thread in threads:
        thread.start()
    try:
        for tenant in ["acme", "other"] * 8:
            operator.call("post", "/volumes", {"name": "reused", "kind": "file", "size": "1M", "tenant": tenant},
                          expected_status=201)
            state = (operator.call("get", SNAPSHOTS, name="reused")["snapshots"],
                     operator.call("get", VOLUME, name="reused")["size"],
                     "10.0.0.1" in str(operator.call("get", VOLUME + "/export", name="reused")))
            assert tenant == "acme" or state == ([], 1 << 20, False)
            while "error" in operator.call("delete", VOLUME, query="?force=true", expected_status=None, name="reused"):
                pass
    finally:
        stopped.set()
        for thread in threads:
            thread.join()


def test_read_only_and_edited_tokens(operator):
    reader = operator.copy_with_token("--name", "billing", "--tenant", "acme", "--read-only")
    reader.call("get", VOLUME, name="acme-block")
    reader.call("delete", VOLUME, name="acme-block", expected_status=403)
    name, _, mac = reader.token.split(".")
    edited = operator.copy_with_token()
    for edited.token in (f"{name}.other.{mac}", f"{name}.{mac}", f"{name}..{mac}", mac):
        edited.call("get", "/volumes", expected_status=401)
    assert "a b" in operator.cluster.run("orchestrator", "token", "--tenant", "a b", expected_status=2).stderr
