"""The metrics of nodes. Those of one host share the options in /etc/default/fhv."""

import collections
import socket
import urllib.request

from harness import reserve_port, wait_until
from harness.environment import accepts_connections
from harness.gateway import Server


class ForegroundNode(Server):
    def __init__(self, cluster, name, metrics_address):
        process = cluster.get_process(name)
        cluster.run("cluster", "stop", name)
        words = ["node", "run", "--name", name, "--data-directory", process["data_directory"]]
        super().__init__(cluster, f"foreground-{name}", [*words, "--metrics-listen", metrics_address])

    def is_ready(self):
        return "listens on" in self.log_file.read_text()


def test_metrics_port_can_be_relative_to_the_nodes_own(create_cluster):
    cluster = create_cluster(None)
    node_port, metrics_port = sorted(reserve_port() for _ in range(2))
    cluster.run("cluster", "init")
    cluster.run("cluster", "add-node", "a", "--address", f"127.0.0.1:{node_port}", "--rack", "a")
    words = ["node", "run", "--name", "a", "--data-directory", cluster.root / "a", "--metrics-listen"]
    for offset in ("+0", "+65535", "+x"):
        assert offset in cluster.run(*words, f"127.0.0.1:{offset}", expected_status=2).stderr
    cluster.spawn(*words, f"127.0.0.1:+{metrics_port - node_port}")
    wait_until(lambda: accepts_connections("127.0.0.1", metrics_port))
    with urllib.request.urlopen(f"http://127.0.0.1:{metrics_port}/metrics") as response:
        assert b"# TYPE fhv_" in response.read()


def test_node_serves_although_its_metrics_port_is_taken(cluster):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        node = ForegroundNode(cluster, "n0", f"127.0.0.1:{listener.getsockname()[1]}").start()
        assert cluster.scan()["unreachable"] == []
        assert "serving no metrics" in node.log_file.read_text()
        assert node.stop() == 0


def read_rpc_counters(cluster, node_name):
    text = cluster.run("node", "metrics", node_name, "--prefix", "fhv_rpc_").stdout
    samples = (line.rsplit(" ", 1) for line in text.splitlines() if not line.startswith("#"))
    return collections.Counter({series: int(value) for series, value in samples})


def test_calls_are_counted_by_method(cluster):
    before = read_rpc_counters(cluster, "n0")
    assert all(series.startswith("fhv_rpc_") for series in before)
    increase = read_rpc_counters(cluster, "n0") - before
    labels = '{method="get_metrics",side="server"}'
    assert increase["fhv_rpc_calls_total" + labels] == 1
    assert increase["fhv_rpc_request_bytes_total" + labels] > len("fhv_rpc_")
    assert increase["fhv_rpc_reply_bytes_total" + labels] > sum(map(len, before))
    assert increase["fhv_rpc_failures_total" + labels] == 0
    assert increase["fhv_rpc_accepted_connections_total"] >= 1
