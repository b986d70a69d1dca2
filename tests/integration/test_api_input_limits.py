"""What a request of the HTTP API costs, stores and prints is bounded, whatever its body or query."""

import http.client
import json
import subprocess

import pytest

from harness.api import VOLUME, DescribedApi

BODIES = {
    "nested_arrays": ('{"a":' + "[" * 65_520 + "]" * 65_520 + ',"b":1}', "more than 8 levels"),
    "nested_objects": ('{"":' * 11_900 + "0" + ',"b":0}' * 11_900, "more than 8 levels"),
    "many_keys": (json.dumps({str(index): 0 for index in range(10_000)}), "more than 1024 keys"),
    "repeated_key": ('{"rules": ["10.0.0.1"], "rules": []}', 'repeats the name "rules"'),
    "long_key": (json.dumps({"\x01" * 20_000: 0}), "unexpected key"),
}


@pytest.fixture(scope="module")
def api(create_module_cluster):
    api = DescribedApi(create_module_cluster(4, orchestrator=True)).copy_with_token("--name", "p", "--tenant", "acme")
    api.call("post", "/volumes", {"name": "tree", "kind": "file", "size": "1M"}, expected_status=201)
    return api


def read_refusal(api, method, path, body=None):
    connection = http.client.HTTPConnection(api.address, timeout=100)
    connection.request(method, "/api/v1" + path, body, {"Authorization": f"Bearer {api.token}"})
    response = connection.getresponse()
    assert response.status == 400
    return json.loads(response.read())["message"]


@pytest.mark.parametrize("name", BODIES)
def test_body_beyond_a_limit_gets_a_short_refusal(api, name):
    body, expected_cause = BODIES[name]
    message = read_refusal(api, "PUT", "/volumes/tree/export", body)
    assert expected_cause in message and len(message) < 4096


def test_creation_has_the_same_limits(api):
    body = '{"shard_nodes":' + "[" * 2000 + "]" * 2000 + "}"
    assert "more than 8 levels" in read_refusal(api, "POST", "/volumes", body)


def test_query_has_few_parameters(api):
    query = "&".join(f"{index}=" for index in range(5000))
    assert "more than 64 parameters" in read_refusal(api, "GET", "/volumes?" + query)


def test_audit_table_escapes_a_body_that_is_not_text(api):
    read_refusal(api, "PUT", "/volumes/tree/export", b"\x9b2J\xff")
    assert rb"\x9b2J\xff" in api.cluster.run("audit", "tree", text=False, stderr=subprocess.DEVNULL).stdout


def test_token_creates_a_bounded_number_of_bucket_keys(api):
    api.call("post", "/volumes", {"name": "bucket", "kind": "bucket"}, expected_status=201)
    first = api.call("post", VOLUME + "/keys", expected_status=201, idempotency_key="first", name="bucket")
    for _ in range(999):
        response, _ = api.send_request("post", "/volumes/bucket/keys", headers={"Authorization": f"Bearer {api.token}"})
        assert response.status == 201
    assert api.call("post", VOLUME + "/keys", expected_status=409, name="bucket")["error"] == "no_space"
    assert api.call("post", VOLUME + "/keys", expected_status=201, idempotency_key="first", name="bucket") == first
