"""Shared by the scripts of this directory: namespace isolation, exit statuses, and a fleet of namespaced hosts."""

import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

BINARY = str(Path(os.environ.get("FHV_BINARY", "build/fhv")).resolve())
IS_CONTROL = "--control" in sys.argv
SERVICE_USER = "nobody"  # Stands for the package's user fhv.
SERVICE_GROUP = "nogroup"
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


class Host:
    """A network namespace with its own cluster directory, which the service user owns as after the package's
    postinst."""

    def __init__(self, fleet, name, index):
        self.fleet, self.name = fleet, name
        self.address = f"10.0.{index}.1"
        self.directory = fleet.root / name / "etc"
        for directory in (self.directory, fleet.root / name / "data", fleet.root / name / "positions"):
            directory.mkdir(parents=True)
            directory.chmod(0o750)
            shutil.chown(directory, SERVICE_USER, SERVICE_GROUP)
        self.processes = {}
        subprocess.run(
            (
                f"ip netns add {name} && ip link add v{index} type veth peer name eth0 netns {name} && "
                f"ip link set v{index} master bridge0 up && ip -n {name} link set lo up && "
                f"ip -n {name} addr add {self.address}/16 dev eth0 && ip -n {name} link set eth0 up"
            ),
            shell=True,
            check=True,
        )
        self.interface = f"v{index}"

    def make_command(self, arguments, as_service=False):
        user = ["setpriv", "--reuid", SERVICE_USER, "--regid", SERVICE_GROUP, "--clear-groups"] if as_service else []
        return [
            "nsenter",
            f"--net=/run/netns/{self.name}",
            *user,
            "env",
            f"FHV_CLUSTER={self.directory}",
            self.fleet.binary,
            *map(str, arguments),
        ]

    def run(self, *arguments, expected_status=0, timeout=170, **options):
        """Runs `fhv *arguments` as root."""
        result = subprocess.run(
            self.make_command(arguments), capture_output=True, text=True, timeout=timeout, **options
        )
        if expected_status not in (None, result.returncode):
            raise RuntimeError(
                f"{self.name}: fhv {arguments} exited {result.returncode}: {result.stdout}{result.stderr}"
            )
        return result

    def run_json(self, *arguments, **options):
        return json.loads(self.run(*arguments, "--json", **options).stdout)

    def start_service(self, name, *arguments):
        with open(self.fleet.root / f"{name}.log", "ab") as log:
            self.processes[name] = subprocess.Popen(
                self.make_command(arguments, as_service=True), stdout=log, stderr=log, stdin=subprocess.DEVNULL
            )

    def start_node(self, name):
        base = self.fleet.root / self.name
        self.start_service(
            name,
            "node",
            "run",
            "--name",
            name,
            "--data-directory",
            base / "data" / name,
            "--position-directory",
            base / "positions",
            "--capacity",
            "2G",
        )

    def stop_service(self, name, signal_number=signal.SIGTERM):
        process = self.processes.pop(name)
        process.send_signal(signal_number)
        process.wait(30)

    def erase_node(self, name):
        shutil.rmtree(self.fleet.root / self.name / "data" / name)


class Fleet:
    """Hosts on one bridge. Host `a` gets 10.0.1.1, the next one 10.0.2.1, and so on."""

    def __init__(self):
        self.root = Path(tempfile.mkdtemp(prefix="fhv-fleet-"))
        self.root.chmod(0o755)
        self.binary = str(self.root / "fhv")
        Path(self.binary).touch()
        subprocess.run(["mount", "--bind", BINARY, self.binary], check=True)
        subprocess.run(
            "ip link add bridge0 type bridge && ip addr add 10.0.0.1/16 dev bridge0 && ip link set bridge0 up",
            shell=True,
            check=True,
        )
        self.hosts = {}

    def add_host(self, name):
        self.hosts[name] = Host(self, name, len(self.hosts) + 1)
        return self.hosts[name]

    def install(self, racks_by_host, nodes_per_host=1):
        """Follows docs/runbooks/install.md. The nodes of host `a` are a1, a2, ... Returns the first host."""
        hosts = [self.add_host(name) for name in racks_by_host]
        first = hosts[0]
        first.run("cluster", "init", "--orchestrator-address", "127.0.0.1:7480")
        for host in hosts:
            for index in range(nodes_per_host):
                first.run(
                    "cluster",
                    "add-node",
                    f"{host.name}{index + 1}",
                    "--address",
                    f"{host.address}:{7400 + index}",
                    "--rack",
                    racks_by_host[host.name],
                )
        for host in hosts[1:]:
            self.copy_directory(first, host)
        for host in hosts:
            for index in range(nodes_per_host):
                host.start_node(f"{host.name}{index + 1}")
        self.wait_for_nodes(first)
        return first

    def copy_directory(self, source, destination):
        subprocess.run(["cp", "-a", f"{source.directory}/.", destination.directory], check=True)

    def join_host(self, issuer, name, rack, node_count=1):
        host = self.add_host(name)
        nodes = [f"{name}{index + 1}" for index in range(node_count)]
        host.run(
            "cluster",
            "join",
            *(f"{node}={host.address}:{7400 + index}" for index, node in enumerate(nodes)),
            "--rack",
            rack,
            input=issuer.run("cluster", "join-token").stdout,
        )
        for node in nodes:
            host.start_node(node)
        return host

    def wait_for_nodes(self, host):
        wait_until(lambda: all(node["reachable"] for node in host.run_json("node", "list")["nodes"]), "all nodes")

    def read_log(self, name):
        return (self.root / f"{name}.log").read_text()
