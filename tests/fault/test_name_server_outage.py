"""A node that starts before its name server."""

import subprocess
from pathlib import Path

from harness import reserve_port, wait_until
from harness.environment import accepts_connections


def test_node_waits_for_the_name_server_and_can_be_stopped_meanwhile(create_cluster):
    cluster = create_cluster(None)
    port = reserve_port()
    cluster.run("cluster", "init")
    library, resolver_file = cluster.root / "failing_resolver.so", cluster.root / "resolver"
    source = Path(__file__).with_name("failing_resolver.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    cluster.environment |= {"LD_PRELOAD": str(library), "RESOLVER_FILE": str(resolver_file),
                            "ASAN_OPTIONS": cluster.environment.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"}
    cluster.run("cluster", "add-node", "a", "--address", f"a.fhv.invalid:{port}", "--rack", "r")

    def start_node():
        node = cluster.spawn("node", "run", "--name", "a", "--data-directory", cluster.root / "data")
        assert any("cannot resolve host 'a.fhv.invalid'" in line for line in node.stderr)
        return node

    node = start_node()
    node.terminate()
    assert node.wait(60) == 0
    node = start_node()
    resolver_file.touch()
    wait_until(lambda: node.poll() is not None or accepts_connections("127.0.0.1", port), "the node to listen")
    assert node.poll() is None
