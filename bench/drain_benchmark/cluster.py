"""A temporary local cluster, driven through the command line."""

import concurrent.futures
import contextlib
import json
import os
import resource
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, Generic, TypeVar

from drain_benchmark.options import ClusterOptions, Options

Document = dict[str, Any]
OptionsType = TypeVar("OptionsType", bound=ClusterOptions)
CovariantOptions = TypeVar("CovariantOptions", bound=ClusterOptions, covariant=True)

PARALLEL_COMMAND_COUNT = 8
START_TIME = time.monotonic()


class BenchmarkError(SystemExit):
    """Ends the run with exit status 1 and a message, after the cleanup."""


def log_progress(message: str) -> None:
    print(f"[{time.monotonic() - START_TIME:6.1f} s] {message}", file=sys.stderr, flush=True)


def wait_until(predicate: Callable[[], bool], timeout: float, interval: float) -> bool:
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() >= deadline:
            return False
        time.sleep(interval)
    return True


def raise_descriptor_limit() -> None:
    limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))


def record_exit_time(process: subprocess.Popen[bytes]) -> int:
    process.wait()
    return time.monotonic_ns()


def read_process_fields(pid: int) -> list[str]:
    """Returns the fields of /proc/PID/stat from the state on, or none if the process does not exist."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return []


def is_running(pid: int) -> bool:
    return read_process_fields(pid)[:1] not in ([], ["Z"])


class LocalCluster(Generic[CovariantOptions]):
    def __init__(self, options: CovariantOptions, root: Path) -> None:
        self.options = options
        self.root = root
        self.log_directory = root / "cluster" / "logs"
        self.log_directory.mkdir(parents=True, exist_ok=True)
        self.environment = {**os.environ, "FHV_CLUSTER": str(root / "cluster")}
        self.processes: list[subprocess.Popen[bytes]] = []

    def run_command(self, *arguments: object) -> Any:
        """Returns the JSON output of `fhv *arguments`."""
        return json.loads(self.capture_output(*arguments))

    def capture_output(self, *arguments: object) -> str:
        words = [str(argument) for argument in arguments]
        result = subprocess.run([self.options.fhv, *words, "--json"], env=self.environment, text=True,
                                capture_output=True, timeout=self.options.timeout)
        if result.returncode != 0:
            raise BenchmarkError(f"fhv {' '.join(words)} exited with {result.returncode}: {result.stderr[-2000:]}")
        return result.stdout

    def run_commands(self, commands: list[list[object]]) -> list[Any]:
        with concurrent.futures.ThreadPoolExecutor(PARALLEL_COMMAND_COUNT) as executor:
            futures = [executor.submit(self.run_command, *command) for command in commands]
            return [future.result() for future in futures]

    def spawn_command(self, log_name: str, *arguments: str) -> subprocess.Popen[bytes]:
        with (self.log_directory / f"{log_name}.log").open("ab") as log:
            self.processes.append(subprocess.Popen([self.options.fhv, *arguments], env=self.environment,
                                                   stdin=subprocess.DEVNULL, stdout=log, stderr=log))
        return self.processes[-1]

    def read_log_tail(self, log_name: str) -> str:
        return (self.log_directory / f"{log_name}.log").read_text(errors="replace")[-1000:]

    def start_gateway(self, protocol: str, port: int) -> subprocess.Popen[bytes]:
        log_name = f"{protocol}-{port}"
        process = self.spawn_command(log_name, "gateway", protocol, "--listen", f"127.0.0.1:{port}",
                                     "--retry-timeout", "60s")

        def has_started() -> bool:
            with socket.socket() as probe:
                return process.poll() is not None or probe.connect_ex(("127.0.0.1", port)) == 0

        if not wait_until(has_started, self.options.timeout, 0.02) or process.poll() is not None:
            raise BenchmarkError(f"the {protocol} gateway did not start: {self.read_log_tail(log_name)}")
        return process

    def list_processes(self) -> dict[str, Document]:
        document = self.run_command("cluster", "ps")
        return {"orchestrator": document["orchestrator"], **{node["name"]: node for node in document["nodes"]}}

    def list_nodes(self) -> dict[str, Document]:
        return {node["name"]: node for node in self.run_command("node", "list")["nodes"]}

    def create_volumes(self, specs: list[Document]) -> None:
        path = self.root / "volumes.jsonl"
        path.write_text("".join(json.dumps(spec) + "\n" for spec in specs))
        self.run_command("volume", "create", "--from", path)

    def scan_volumes(self) -> dict[str, Document]:
        return {volume["name"]: volume for volume in self.run_command("scan")["volumes"]}

    def get_link_name(self, node: Document) -> str:
        """Nodes with the same host share its link, except on loopback."""
        address = str(node["address"])
        return address if address.startswith("127.") else address.rpartition(":")[0]

    def set_link_rates(self, node_names: list[str], bits_per_second: int) -> None:
        """If `node_names` lists every node, all processes must be running, since one command then sets all links."""
        rate = f"{bits_per_second // 1000}kbit"
        if len(node_names) == self.options.nodes:
            self.run_command("cluster", "up", "--link-rate", rate, *self.options.cluster_arguments)
        else:
            self.throttle_links(node_names, bits_per_second)

    def throttle_links(self, node_names: list[str], bits_per_second: int) -> None:
        self.run_commands([["cluster", "throttle", name, f"{bits_per_second // 1000}kbit"] for name in node_names])

    def kill_processes(self, names: list[str]) -> None:
        processes = self.list_processes()
        pids = [pid for name in names if (pid := processes[name]["pid"]) is not None]
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        if not wait_until(lambda: not any(map(is_running, pids)), self.options.timeout, 0.01):
            raise BenchmarkError(f"the processes of {names} did not exit")

    def erase_nodes(self, names: list[str]) -> None:
        self.kill_processes(names)
        processes = self.list_processes()
        for name in names:
            shutil.rmtree(processes[name]["data_directory"])

    def stop_processes(self) -> None:
        for process in self.processes:
            process.kill()
            process.wait()
        self.stop_nodes()

    def stop_nodes(self) -> None:
        subprocess.run([self.options.fhv, "cluster", "down"], env=self.environment, capture_output=True, check=False)


Cluster = LocalCluster[Options]


@contextlib.contextmanager
def manage_cluster(options: OptionsType, create_cluster: Callable[[Path], LocalCluster[OptionsType]]
                   ) -> Iterator[LocalCluster[OptionsType]]:
    """Afterwards stops the processes and removes the temporary directory, also after SIGINT, SIGTERM or SIGHUP."""
    for signal_number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, lambda number, _: sys.exit(128 + number))
    with tempfile.TemporaryDirectory(prefix="fhv-bench-", dir=options.directory) as root:
        cluster = create_cluster(Path(root).resolve())
        try:
            yield cluster
        finally:
            cluster.stop_processes()
            if options.log_directory:
                shutil.copytree(cluster.log_directory, options.log_directory, dirs_exist_ok=True)


@contextlib.contextmanager
def open_cluster(options: OptionsType, link_rate: int | None) -> Iterator[LocalCluster[OptionsType]]:
    """Starts a cluster in the temporary directory of manage_cluster."""
    with manage_cluster(options, lambda root: LocalCluster(options, root)) as cluster:
        rate_arguments = [] if link_rate is None else ["--link-rate", f"{link_rate // 1000}kbit"]
        cluster.run_command("cluster", "up", "--nodes", options.nodes, "--racks", options.racks, *rate_arguments,
                            *options.cluster_arguments)
        yield cluster
