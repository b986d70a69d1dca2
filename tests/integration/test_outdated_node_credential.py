"""A node whose credential predates a rotation counts as unreachable."""

import shutil
import time

from harness.block_writer import connect_nbd
from harness.environment import accepts_connections, wait_until

RELOAD_SECONDS = 1.2


def test_outdated_node_fails_no_io_and_no_handshake(cluster):
    cluster.create_volume("own", owner="n0", mirror="n1")
    cluster.create_volume("other", owner="n3", mirror="n2")
    outdated_directory = cluster.root / "outdated"
    outdated_directory.mkdir()
    for name in ("cluster.toml", "credential.toml"):
        shutil.copy(cluster.directory / name, outdated_directory)
    for step in ("add", "activate", "retire"):
        cluster.run("credential", "rotate", step)
        time.sleep(RELOAD_SECONDS)
    handle = connect_nbd(cluster.start_gateway("nbd", "--retry-timeout", "30s"), "own")
    handle.pwrite(b"before", 0)

    host, port = cluster.get_process("n0")["address"].split(":")
    cluster.kill("n0")
    node = cluster.spawn("node", "run", "--name", "n0", "--data-directory", cluster.root / "empty",
                         "--cluster", outdated_directory)
    try:
        wait_until(lambda: accepts_connections(host, int(port)), "the start of the outdated node")
        assert handle.pread(6, 0) == b"before"
        assert connect_nbd(cluster.start_gateway("nbd"), "other").pread(1, 0) == b"\0"
    finally:
        node.kill()
