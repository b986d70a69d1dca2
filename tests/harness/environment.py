"""Paths, ports and polling."""

import os
import random
import re
import socket
import time
import urllib.request
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = Path(os.environ.get("FHV_BUILD_DIRECTORY", REPOSITORY / "build")).resolve()
BINARY = Path(os.environ.get("FHV_BINARY", BUILD_DIRECTORY / "fhv")).resolve()

port_locks = []


def wait_until(predicate, description="the condition", timeout=60.0, interval=0.05):
    """Returns the first true result of `predicate`. Fails after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not (result := predicate()):
        assert time.monotonic() < deadline, f"timeout after {timeout} s waiting for {description}"
        time.sleep(interval)
    return result


def reserve_port():
    """Returns a free TCP port below the ephemeral range, which no other test gets until this process exits."""
    ephemeral_start = int(Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[0])
    end = min(32000, max(ephemeral_start, 12000))
    for port in random.SystemRandom().sample(range(end - 10000, end), 1000):
        lock = socket.socket(socket.AF_UNIX)
        try:
            lock.bind(f"\0fhv-test-port-{port}")
            with socket.socket() as probe:
                probe.bind(("127.0.0.1", port))
        except OSError:
            lock.close()
            continue
        port_locks.append(lock)
        return port
    raise RuntimeError(f"no free port between {end - 10000} and {end}")


def accepts_connections(host, port):
    with socket.socket() as probe:
        return probe.connect_ex((host, port)) == 0


def read_metric_sum(address, metric_name):
    """Adds up the series of one metric of the server at `address`."""
    text = urllib.request.urlopen(f"http://{address}/metrics").read().decode()
    return sum(map(int, re.findall(rf"^{metric_name}\S* (\d+)$", text, re.MULTILINE)))


def read_process_state(pid):
    """Returns the state letter of proc(5), or None if the process does not exist."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]
    except (FileNotFoundError, ProcessLookupError):
        return None
