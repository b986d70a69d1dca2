"""Shared by the scripts of this directory: namespace isolation and exit statuses."""

import http.client
import json
import os
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

BINARY = str(Path(os.environ.get("FHV_BINARY", "build/fhv")).resolve())
IS_CONTROL = "--control" in sys.argv
MIB = 1 << 20
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
sys.dont_write_bytecode = True
sys.path.insert(0, "tests")


def run_find(check):
    """Runs `check` in new namespaces. It returns (is_bug, message)."""
    if os.environ.get("FHV_FIND_IS_ISOLATED") != "1":
        os.execvpe(
            "unshare",
            [
                "unshare",
                "--net",
                "--mount",
                "--pid",
                "--fork",
                "--kill-child",
                "--mount-proc",
                sys.executable,
                *sys.argv,
            ],
            {**os.environ, "FHV_FIND_IS_ISOLATED": "1"},
        )
    if os.fork():  # Process 1 reaps the daemonized nodes.
        while True:
            pid, status = os.wait()
            if pid == 2:
                os._exit(os.waitstatus_to_exitcode(status) if os.WIFEXITED(status) else 2)
    status = 2
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        for path in ("/run", "/mnt"):
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=6G,mode=1777", "tmpfs", path], check=True)
        tempfile.tempdir = os.environ["TMPDIR"] = "/mnt"
        is_bug, message = check()
        print(("BUG: " if is_bug else "OK: ") + message)
        status = 1 if is_bug else 0
    except BaseException as error:
        traceback.print_exc()
        print(f"HARNESS ERROR: {error!r}"[:500])
    sys.stdout.flush()
    os._exit(status)


def wait_until(predicate, description, timeout=60):
    deadline = time.monotonic() + timeout
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout after {timeout} s waiting for {description}")
        time.sleep(0.1)
    return result


def start_local_cluster(node_count=6, racks=3, orchestrator=True, arguments=("--capacity", "2G")):
    from harness.cluster import Cluster

    cluster = Cluster(binary=BINARY)
    cluster.start_all(node_count, racks, orchestrator=orchestrator, arguments=arguments)
    return cluster


def call_api(address, token, method, path, body=None, headers=None):
    """Returns the HTTP status and the JSON document."""
    connection = http.client.HTTPConnection(address, timeout=120)
    payload = body if body is None or isinstance(body, bytes) else json.dumps(body)
    connection.request(method, "/api/v1/" + path, payload, {"Authorization": "Bearer " + token, **(headers or {})})
    response = connection.getresponse()
    return response.status, json.loads(response.read())
