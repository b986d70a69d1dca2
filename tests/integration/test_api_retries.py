"""A creation with an Idempotency-Key can be repeated, on any orchestrator, and creates one thing."""

import concurrent.futures
import http.client

from harness import wait_until
from harness.api import SNAPSHOTS, TENANT, VOLUME, DescribedApi

DISK = {"name": "disk", "kind": "block", "size": "3M", "shard_size": "1M"}


def repeat_until_created(api, template, body, key, **parameters):
    """Repeats the request as a portal would: after a lost connection, an unknown outcome or a transient refusal."""
    def send_attempt():
        try:
            document = api.call("post", template, body, expected_status=None, idempotency_key=key, **parameters)
        except (OSError, http.client.HTTPException):
            return None
        assert document.get("error") in (None, "busy", "unknown", "timeout", "unreachable", "wrong_state"), document
        return None if "error" in document else document

    return wait_until(send_attempt, f"the creation of {body}")


def test_repetition_gets_the_first_result_and_another_request_a_refusal(create_cluster):
    cluster = create_cluster(orchestrator=True)
    api = DescribedApi(cluster)
    requests = [("/volumes", DISK, "id"), (SNAPSHOTS, {"name": "daily"}, "id"),
                ("/volumes", {"name": "clone", "from_snapshot": "disk@daily"}, "id"),
                (TENANT + "/keys", None, "secret_key")]

    def send_requests():
        return [api.call("post", template, body and dict(reversed(body.items())) if is_repeat else body,
                         expected_status=201, idempotency_key="order-1", name="disk", tenant="acme")[key]
                for template, body, key in requests]

    is_repeat = False
    results = send_requests()
    cluster.restart("orchestrator")
    is_repeat = True
    assert send_requests() == results
    for template, body, key in [("/volumes", DISK, "order-2"), ("/volumes", {**DISK, "size": "4M"}, "order-1"),
                                (SNAPSHOTS, {"name": "daily"}, "order-2"), (SNAPSHOTS, {"name": "daily"}, None)]:
        error = api.call("post", template, body, expected_status=409, idempotency_key=key, name="disk")
        assert error["error"] == "exists"

    [key] = api.call("get", TENANT + "/keys", tenant="acme")["keys"]
    api.call("delete", TENANT + "/keys/{access_key}", tenant="acme", access_key=key["access_key"])
    api.call("post", TENANT + "/keys", expected_status=409, idempotency_key="order-1", tenant="acme")
    assert api.call("get", TENANT + "/keys", tenant="acme")["keys"] == []

    api.call("delete", VOLUME, query="?force=true", name="disk")
    assert repeat_until_created(api, *requests[2][:2], "order-1")["id"] == results[2]
    assert repeat_until_created(api, "/volumes", DISK, "order-1")["id"] != results[0]


def test_concurrent_repetitions_through_crashes_agree(create_cluster):
    cluster = create_cluster(5, orchestrator=True)
    api = DescribedApi(cluster)

    def provision_disk(index):
        name = f"disk{index}"
        return (repeat_until_created(api, "/volumes", {**DISK, "name": name}, name)["id"],
                repeat_until_created(api, SNAPSHOTS, {"name": "first"}, name, name=name)["id"],
                repeat_until_created(api, TENANT + "/keys", None, name, tenant="acme")["access_key"])

    with concurrent.futures.ThreadPoolExecutor(6) as pool:
        futures = [pool.submit(provision_disk, index // 2) for index in range(24)]
        futures[3].result()
        cluster.restart("n1")
        futures[11].result()
        cluster.restart("orchestrator")
        results = [future.result() for future in futures]
    assert results[::2] == results[1::2]
    volumes = [volume for volume in cluster.scan()["volumes"] if volume["kind"] == "block"]
    assert {volume["id"] for volume in volumes} == {result[0] for result in results}
    assert len(api.call("get", TENANT + "/keys", tenant="acme")["keys"]) == 12
