"""A revocation holds although the orchestrator or the command cannot reach the nodes."""

import http.client
import shutil

import pytest

from harness import wait_until
from harness.api import VOLUME, DescribedApi

NODE_NAMES = ("n0", "n1", "n2", "n3")


@pytest.fixture
def api(create_cluster):
    api = DescribedApi(create_cluster(4, orchestrator=True)).copy_with_token("--name", "portal")
    api.call("post", "/volumes", {"name": "disk", "kind": "block", "size": "1M"}, expected_status=201)
    return api


def revoke_on_another_host(cluster, directory):
    """Leaves the cluster.secret that the orchestrator reads as it is."""
    for name in ("cluster.toml", "credential.toml", "cluster.secret"):
        shutil.copy(cluster.directory / name, directory)
    cluster.run("orchestrator", "revoke-token", "portal", "--cluster", directory)


def test_api_changes_nothing_while_it_cannot_read_the_revocations(api):
    for name in NODE_NAMES:
        api.cluster.kill(name)
    wait_until(lambda: "revocations" in api.call("delete", VOLUME, name="disk", expected_status=503)["message"],
               "the orchestrator's revocations to be outdated")
    assert {node["state"] for node in api.call("get", "/nodes")["nodes"]} == {"unreachable"}
    headers = {"Authorization": f"Bearer {api.token}"}
    assert api.send_request("get", "/metrics", headers=headers, prefix="")[0].status == 200


def test_token_is_checked_again_once_the_body_has_arrived(api, tmp_path):
    connection = http.client.HTTPConnection(api.address)
    connection.request("DELETE", "/api/v1/volumes/disk", b"{",
                       {"Authorization": f"Bearer {api.token}", "Content-Length": "2"})
    api.call("get", VOLUME, name="disk")
    revoke_on_another_host(api.cluster, tmp_path)
    wait_until(lambda: "error" in api.call("get", VOLUME, name="disk", expected_status=None), "the revocation")
    connection.send(b"}")
    assert connection.getresponse().status == 401
    assert api.cluster.get_volume("disk") is not None


def test_revocation_that_no_node_stores_fails(cluster, tmp_path):
    cluster.run("credential", "create", "leaked", "--operator", "--output", tmp_path / "leaked")
    for name in NODE_NAMES:
        cluster.kill(name)
    for command in ("credential", "revoke", "leaked"), ("orchestrator", "revoke-token", "portal"):
        assert "no node has confirmed" in cluster.run_json(*command, expected_status=1)["message"]
