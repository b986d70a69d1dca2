"""The orchestrator's HTTP API, metrics and alert rules."""

import http.client
import json
import re
import ssl
import subprocess
from pathlib import Path

import pytest

from harness import REPOSITORY, reserve_port, wait_until
from harness.environment import accepts_connections

ALERT_RULES = REPOSITORY / "packaging/prometheus/alerts.yml"


class Api:
    def __init__(self, cluster):
        self.cluster = cluster
        self.address = cluster.get_process("orchestrator")["url"].removeprefix("http://")
        self.token = cluster.run("orchestrator", "token").stdout.strip()
        self.read_token = cluster.run("orchestrator", "token", "--read-only").stdout.strip()

    def send_request(self, path, body=None, token=None, headers=None):
        """Returns the status and the decoded body. A request with a body is a POST."""
        connection = http.client.HTTPConnection(self.address)
        body = json.dumps(body) if isinstance(body, dict) else body
        connection.request("GET" if body is None else "POST", path, body,
                           {**({"Authorization": f"Bearer {token}"} if token else {}), **(headers or {})})
        response = connection.getresponse()
        text = response.read().decode()
        return response.status, json.loads(text) if response.headers["Content-Type"] == "application/json" else text


@pytest.fixture(scope="module")
def api(create_module_cluster):
    cluster = create_module_cluster(4, orchestrator=True)
    cluster.create_volume("idle", owner="n0", mirror="n1")
    return Api(cluster)


def test_queries_return_the_documents_of_the_command_line(api):
    for path, command in [("scan", ["scan"]), ("volumes/idle", ["volume", "show", "idle"]), ("moves", ["move", "list"]),
                          ("volumes/idle/history", ["volume", "history", "idle"])]:
        assert api.send_request(f"/api/v1/{path}", token=api.read_token) == (200, api.cluster.run_json(*command))
    assert api.send_request("/api/v1/status", token=api.read_token)[1]["node_count"] == 4
    assert len(api.send_request("/api/v1/nodes", token=api.token)[1]["nodes"]) == 4


def test_third_party_orchestrator_moves_volume(api):
    volume = api.cluster.create_volume("disk", owner="n0", mirror="n1")
    destination = "n2" if volume["witness"] == "n3" else "n3"
    path = "/api/v1/volumes/disk"
    status, record = api.send_request(f"{path}/verbs/seed", {"node": destination, "generation": 1}, api.token)
    assert (status, record["move"]["to"]) == (200, destination)
    wait_until(lambda: api.send_request(path, token=api.token)[1]["move"]["phase"] == "ready", "the seed")
    handoff = {"node": "n0", "generation": 1, "move_id": record["move"]["id"]}
    status, record = api.send_request(f"{path}/verbs/handoff", handoff, api.token)
    assert (status, record["owner"], record["generation"]) == (200, destination, 2)
    status, refusal = api.send_request(f"{path}/verbs/handoff", handoff, api.token)
    assert (status, refusal["error"], refusal["generation"]) == (409, "stale_generation", 2)


def test_unauthorized_and_malformed_requests_change_nothing(api):
    path = "/api/v1/volumes/idle/verbs/detach"
    detach = {"node": "n0", "generation": 1}
    for arguments, expected_status in [
        (("/api/v1/scan",), 401),
        (("/api/v1/scan", None, "0" * 64), 401),
        (("/dashboard/fleet", None, None, {"Host": "rebound.example"}), 401),
        ((path, detach), 401),
        ((path, detach, api.read_token), 403),
        ((path, None, api.token), 405),
        ((path, "{", api.token), 400),
        ((path, "[" * 4000, api.token), 400),
        ((path, " " * 5000 + json.dumps(detach), api.token), 400),
        ((path, {"node": "n0"}, api.token), 400),
        ((path, {**detach, "generation": -1}, api.token), 400),
        ((path, {**detach, "node": "n9"}, api.token), 404),
        ((path.replace("detach", "erase"), detach, api.token), 400),
        ((path.replace("idle", "absent"), detach, api.token), 404),
        (("/api/v2/scan", None, api.token), 404),
    ]:
        status, document = api.send_request(*arguments)
        assert status == expected_status and document["message"], arguments
    assert api.cluster.get_volume("idle")["state"] == "attached"
    assert api.token not in api.cluster.read_log("orchestrator")


def test_listener_beyond_loopback_needs_tls_and_token(api):
    cluster, port = api.cluster, reserve_port()
    command = ["orchestrator", "run", "--listen", f"0.0.0.0:{port}"]
    assert "--tls-certificate" in cluster.run(*command, expected_status=2).stderr
    certificate, key = cluster.root / "certificate.pem", cluster.root / "key.pem"
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=fhv", "-addext",
                    "subjectAltName=IP:127.0.0.1", "-out", certificate, "-keyout", key], check=True)
    process = cluster.spawn(*command, "--tls-certificate", certificate, "--tls-key", key)
    wait_until(lambda: accepts_connections("127.0.0.1", port), "the second orchestrator")
    for headers, expected_status in [({}, 401), ({"Authorization": f"Bearer {api.read_token}"}, 200)]:
        context = ssl.create_default_context(cafile=certificate)
        connection = http.client.HTTPSConnection("127.0.0.1", port, context=context)
        connection.request("GET", "/metrics", headers=headers)
        assert connection.getresponse().status == expected_status
    process.terminate()
    assert process.wait(timeout=30) == 0


def test_metrics_follow_the_fleet_and_cover_the_alert_rules(create_cluster):
    api = Api(create_cluster(4, orchestrator=True))
    api.cluster.create_volume("disk", owner="n0", mirror="n1")
    api.cluster.kill("n1")
    expected_lines = {'fhv_fleet_node_up{node="n1",rack="r1"} 0', 'fhv_fleet_volumes{state="degraded"} 1'}
    wait_until(lambda: expected_lines <= set(api.send_request("/metrics")[1].splitlines()), "the metrics to change")
    text = api.send_request("/metrics")[1]
    subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)
    for name in re.findall(r"fhv_(?:fleet|orchestrator)_\w+", ALERT_RULES.read_text()):
        assert f"# TYPE {name} " in text


def test_alert_rules_fire_only_on_their_faults():
    subprocess.run(["promtool", "check", "rules", ALERT_RULES], check=True)
    subprocess.run(["promtool", "test", "rules", Path(__file__).with_name("alerts_test.yml")], check=True)
