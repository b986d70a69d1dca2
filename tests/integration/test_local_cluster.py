"""`fhv cluster` and `fhv node run`."""

import os
import re
import shutil
import signal
import socket
import subprocess
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import BINARY, reserve_port, wait_until
from harness.block_writer import connect_nbd
from harness.environment import accepts_connections, read_process_state

UDP_SEGMENT = 103  # From <linux/udp.h>.
DISCARD_PORT = 9


def list_pids(cluster):
    document = cluster.run_json("cluster", "ps")
    return [process["pid"] for process in (*document["nodes"], document["orchestrator"])]


def get_node_ids(cluster):
    return {node["name"]: node["id"] for node in cluster.run_json("node", "list")["nodes"]}


def list_network_objects():
    return "".join(subprocess.check_output(["ip", name], text=True) for name in ("netns", "link", "route"))


def test_up_starts_detached_processes_in_racks(create_cluster):
    cluster = create_cluster(5, racks=3, orchestrator=True)
    document = cluster.run_json("cluster", "ps")
    assert [(node["name"], node["rack"]) for node in document["nodes"]] == [
        ("n0", "r0"), ("n1", "r1"), ("n2", "r2"), ("n3", "r0"), ("n4", "r1")]
    assert cluster.scan()["unreachable"] == []
    host, port = document["orchestrator"]["url"].removeprefix("http://").split(":")
    assert accepts_connections(host, int(port))
    assert all(os.getpgid(pid) == pid for pid in list_pids(cluster))


@pytest.mark.parametrize("event", ["ctrl_c", "closed_terminal"])
def test_processes_survive_the_terminal_that_started_them(cluster, event):
    cluster.run("cluster", "down")
    terminal, shell_terminal = os.openpty()
    # The shell has no job control, so `cluster up` runs in the foreground process group, which gets the signal.
    shell = subprocess.Popen(
        ["setsid", "--ctty", "env", "--default-signal", "sh", "-c",
         '"$0" cluster up >&2 && echo started && exec sleep 120', cluster.binary],
        stdin=shell_terminal, stdout=subprocess.PIPE, text=True, env=cluster.environment)
    os.close(shell_terminal)
    with shell, open(terminal, "wb", buffering=0) as keyboard:
        assert shell.stdout.readline() == "started\n"
        pids = list_pids(cluster)
        cluster.pause("n0")
        if event == "ctrl_c":
            keyboard.write(b"\x03")
        else:
            keyboard.close()
        assert shell.wait(60) == -(signal.SIGINT if event == "ctrl_c" else signal.SIGHUP)
    assert read_process_state(pids[0]) == "T"
    cluster.resume("n0")
    assert cluster.scan()["unreachable"] == []
    assert None not in pids and list_pids(cluster) == pids


def test_node_survives_the_signals_for_an_orphaned_process_group(cluster):
    """A node gets both signals if it is stopped when the command that started it exits."""
    pids = list_pids(cluster)
    cluster.pause("n0")
    os.killpg(pids[0], signal.SIGHUP)
    os.killpg(pids[0], signal.SIGCONT)
    assert cluster.scan()["unreachable"] == []
    assert list_pids(cluster) == pids


def test_up_returns_after_every_node_has_all_its_keepers(create_cluster):
    names = [f"n{index}" for index in range(8)]
    cluster = create_cluster(len(names))
    logs = {name: cluster.read_log(name) for name in names}
    for name, log in logs.items():
        keeper_lists = re.findall(r"the keepers change from \[.*\] to \[(.*)\]", log)
        assert keeper_lists[-1:] == [", ".join(other for other in names if other != name)]


def test_down_keeps_the_data_and_up_resumes(cluster):
    cluster.create_volume("kept")
    gateway = cluster.start_gateway("nbd", "--retry-timeout", "60s")
    connect_nbd(gateway, "kept").pwrite(b"k" * 512, 0)
    pids = list_pids(cluster)[:4]
    cluster.pause("n0")
    cluster.run("cluster", "down")
    assert list_pids(cluster) == [None] * 5
    assert all(read_process_state(pid) in (None, "Z") for pid in pids)
    cluster.run("cluster", "down")
    cluster.run("cluster", "up")
    assert None not in list_pids(cluster)
    assert connect_nbd(gateway, "kept").pread(512, 0) == b"k" * 512


def test_up_starts_only_stopped_processes_and_adds_nodes(cluster):
    pids = list_pids(cluster)
    cluster.run("cluster", "stop", "n1")
    cluster.start_all(5)
    new_pids = list_pids(cluster)
    assert [old == new for old, new in zip(pids[:4], new_pids)] == [True, False, True, True]
    assert None not in new_pids[:5] and new_pids[5] is None
    for option, value in (("--nodes", "4"), ("--racks", "2"), ("--link-rate", "1mbit")):
        assert f"{option} {value}" in cluster.run("cluster", "up", option, value, expected_status=2).stderr
    assert list_pids(cluster) == new_pids


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_start_directly_after_a_signal(cluster, signal_number):
    node_ids = get_node_ids(cluster)
    for _ in range(5):
        pid = cluster.send_signal("n0", signal_number)
        cluster.start("n0")
        assert cluster.get_pid("n0") not in (None, pid)
    assert get_node_ids(cluster) == node_ids


def test_empty_data_directory_becomes_a_new_node(cluster):
    node_ids = get_node_ids(cluster)
    cluster.kill("n2")
    cluster.erase("n2")
    cluster.start("n2")
    assert get_node_ids(cluster)["n2"] not in (None, *node_ids.values())


def test_reused_pid_is_neither_listed_nor_signalled(cluster):
    cluster.kill("n0")
    pid_file = cluster.directory / "run/n0.pid"
    time.sleep(0.02)  # Start times have a resolution of 10 ms.
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as unrelated_process:
        pid_file.write_text(f"{unrelated_process.pid} {pid_file.read_text().partition(' ')[2]}")
        assert cluster.get_pid("n0") is None
        cluster.run("cluster", "down")
    assert unrelated_process.returncode == 0


def test_failed_start_quotes_the_log_and_leaves_the_others_running(cluster):
    cluster.kill("n1")
    host, port = cluster.get_process("n1")["address"].split(":")
    with socket.socket() as conflicting_socket:
        wait_until(lambda: not accepts_connections(host, int(port)))
        # The killed node's connections may be in TIME_WAIT. With SO_REUSEADDR, only a listener excludes another bind.
        conflicting_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        conflicting_socket.bind((host, int(port)))
        conflicting_socket.listen()
        assert "Address already in use" in cluster.run("cluster", "start", "n1", expected_status=1).stderr
    assert [pid is None for pid in list_pids(cluster)] == [False, True, False, False, True]


@pytest.mark.parametrize("link_rate", [None, pytest.param("100mbit", marks=pytest.mark.root)])
def test_failed_creation_leaves_nothing_running(create_cluster, link_rate):
    cluster = create_cluster(None)
    (cluster.directory / "data").mkdir()
    (cluster.directory / "data/n2").write_text("a file where the data directory belongs")
    with pytest.raises(AssertionError, match="n2 exited during start-up"):
        cluster.start_all(3, link_rate=link_rate, orchestrator=True)
    assert list_pids(cluster) == [None] * 4
    if link_rate:
        assert cluster.get_process("n0")["network_namespace"].split("-")[1] not in list_network_objects()


@pytest.mark.parametrize("link_rate", [None, pytest.param("100mbit", marks=pytest.mark.root)])
def test_concurrent_starts_do_not_collide(create_cluster, link_rate):
    clusters = [create_cluster(None) for _ in range(3)]
    with ThreadPoolExecutor(6) as pool:
        list(pool.map(lambda cluster: cluster.start_all(3, link_rate=link_rate), clusters * 2))
    addresses = {node["address"] for cluster in clusters for node in cluster.run_json("cluster", "ps")["nodes"]}
    assert len(addresses) == 9
    assert all(cluster.scan()["unreachable"] == [] for cluster in clusters)


def test_node_run_serves_metrics_and_exits_cleanly(cluster):
    node = cluster.get_process("n0")
    words = ["node", "run", "--name", "n0", "--data-directory", node["data_directory"]]
    cluster.run(*words, expected_status=1)
    assert "'n9'" in cluster.run(*words[:3], "n9", *words[4:], expected_status=2).stderr
    cluster.run("cluster", "stop", "n0")
    port = reserve_port()
    process = cluster.spawn(*words, "--capacity", "3G", "--metrics-listen", f"127.0.0.1:{port}")
    wait_until(lambda: accepts_connections("127.0.0.1", port))
    assert b"# TYPE fhv_" in urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics").read()
    assert cluster.run_json("node", "list")["nodes"][0]["capacity_bytes"] == 3 << 30
    process.terminate()
    assert process.wait(timeout=30) == 0


def test_throttle_needs_a_throttled_cluster(cluster):
    assert "--link-rate" in cluster.run("cluster", "throttle", "n0", "1mbit", expected_status=1).stderr


@pytest.mark.root
def test_link_rate_needs_root(create_cluster):
    cluster = create_cluster(None, user="nobody")
    cluster.binary = shutil.copy(BINARY, cluster.root)
    assert "needs root" in cluster.run("cluster", "up", "--nodes", 3, "--link-rate", "1mbit", expected_status=1).stderr
    cluster.start_all(3)


@pytest.mark.root
def test_links_are_capped_in_both_directions_and_removed(create_cluster):
    cluster = create_cluster(3, link_rate="1gbit")
    volume = cluster.create_volume("capped")
    handle = connect_nbd(cluster.start_gateway("nbd", "--retry-timeout", "60s"), "capped")
    data = os.urandom(1 << 20)
    minimum_seconds = 0.95 * len(data) * 8 / 8e6  # The token bucket's burst is below 5% of the data.

    def measure_seconds(function, *arguments):
        start = time.monotonic()
        function(*arguments)
        return time.monotonic() - start

    cluster.run("cluster", "throttle", volume["mirror"], "8mbit")
    assert measure_seconds(handle.pwrite, data, 0) > minimum_seconds
    cluster.run("cluster", "throttle", volume["owner"], "8mbit")
    assert measure_seconds(handle.pread, len(data), 0) > minimum_seconds

    namespace = cluster.get_process(volume["owner"])["network_namespace"]
    cluster.run("cluster", "down")
    assert namespace.split("-")[1] not in list_network_objects()
    cluster.start_all(4)
    assert cluster.scan()["unreachable"] == []
    assert Path("/run/netns", namespace).samefile(f"/proc/{cluster.get_pid(volume['owner'])}/ns/net")
    assert "rate 8Mbit" in subprocess.check_output(["tc", "-n", namespace, "qdisc"], text=True)


@pytest.mark.root
def test_link_that_is_throttled_with_a_full_queue_still_carries_packets(create_cluster):
    cluster = create_cluster(3, link_rate="100mbit")
    host = cluster.get_process("n1")["address"].rpartition(":")[0]
    with socket.socket(type=socket.SOCK_DGRAM) as sender, ThreadPoolExecutor(1) as pool:
        # Each send is queued as one packet of 11,200 bytes, and the token bucket at 8 Mbit/s holds 4,542.
        sender.setsockopt(socket.IPPROTO_UDP, UDP_SEGMENT, 1400)
        throttle = pool.submit(cluster.run, "cluster", "throttle", "n1", "8mbit")
        while not throttle.done():
            sender.sendto(bytes(8 * 1400), (host, DISCARD_PORT))
        throttle.result()
    wait_until(lambda: cluster.scan()["unreachable"] == [])


@pytest.mark.large
def test_one_thousand_nodes_start(create_cluster):
    cluster = create_cluster(1000, racks=25)
    assert cluster.scan()["unreachable"] == []
