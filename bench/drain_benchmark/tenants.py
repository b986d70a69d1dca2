"""The load generator processes, their gateways, and the probes that measure interruptions."""

import concurrent.futures
import dataclasses
import json
import random
import socket
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

from drain_benchmark.cluster import BenchmarkError, Document, LocalCluster
from drain_benchmark.options import REPOSITORY, LoadOptions, Options
from drain_benchmark.population import LOAD_FRACTION, MEAN_REQUEST_BYTES, SNAPSHOT_CHANGE_FRACTION, Volume

PROTOCOLS = {"block": "nbd", "file": "nfs", "bucket": "s3"}
MAX_VOLUMES_PER_GENERATOR = 2000
MIN_PROBE_COUNT = 4


def build_load_generator(options: LoadOptions) -> Path:
    if options.load_generator:
        return options.load_generator
    command = ["cmake", "--build", str(REPOSITORY / "build"), "--target", "fhv-load"]
    result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)
    if result.returncode != 0:
        raise BenchmarkError(f"{' '.join(command)} failed:\n{result.stdout}")
    return REPOSITORY / "build" / "fhv-load"


def reserve_port() -> socket.socket:
    """Returns a bound socket. While it is open, the port is not given to another socket, but a server can bind it."""
    reservation = socket.socket()
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    return reservation


class Generator:
    """One fhv-load process, with one gateway for each kind of its volumes."""

    def __init__(self, cluster: LocalCluster[LoadOptions], binary: Path, volumes: list[Volume]) -> None:
        self.cluster = cluster
        self.volumes = {volume.name: volume for volume in volumes}
        self.reservations = {kind: reserve_port() for kind in sorted({volume.kind for volume in volumes})}
        self.gateways: list[subprocess.Popen[bytes]] = []
        self.process = subprocess.Popen([binary], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=sys.stderr)
        cluster.processes.append(self.process)
        self.totals: Document = {}

    def get_port(self, kind: str) -> int:
        return int(self.reservations[kind].getsockname()[1])

    def restart_gateways(self) -> None:
        for gateway in self.gateways:
            gateway.kill()
            gateway.wait()
        self.gateways = [self.cluster.start_gateway(PROTOCOLS[kind], self.get_port(kind)) for kind in self.reservations]

    def select_names(self, names: list[str]) -> list[str]:
        return [name for name in names if name in self.volumes]

    def exchange_command(self, command: Document) -> Document:
        assert self.process.stdin and self.process.stdout
        self.process.stdin.write(json.dumps(command).encode() + b"\n")
        self.process.stdin.flush()
        line = self.process.stdout.readline()
        if not line:
            raise BenchmarkError(f"fhv-load exited with {self.process.wait()} during '{command['command']}'")
        reply: Document = json.loads(line)
        self.totals = reply["totals"]
        return reply


class Tenants:
    def __init__(self, cluster: LocalCluster[LoadOptions], binary: Path, volumes: list[Volume]) -> None:
        self.options = cluster.options
        count = max(self.options.generators, len(volumes) // MAX_VOLUMES_PER_GENERATOR + 1)
        by_size = sorted(volumes, key=lambda volume: volume.data_bytes)
        self.generators = [Generator(cluster, binary, by_size[index::count]) for index in range(count)]
        self.executor = concurrent.futures.ThreadPoolExecutor(count)

    def broadcast_command(self, name: str,
                          get_fields: Callable[[Generator], Document] = lambda _: {}) -> list[Document]:
        commands = [{"command": name, **get_fields(generator)} for generator in self.generators]
        try:
            return list(self.executor.map(Generator.exchange_command, self.generators, commands,
                                          timeout=self.options.timeout))
        except TimeoutError:
            raise BenchmarkError(f"the tenants did not finish '{name}' within {self.options.timeout} s") from None

    def restart_gateways(self) -> None:
        for generator in self.generators:
            generator.restart_gateways()

    def fill_volumes(self, snapshot_count: int = 0) -> None:
        self.restart_gateways()
        self.broadcast_command("fill", lambda generator: {"volumes": [
            {**dataclasses.asdict(volume), "address": f"127.0.0.1:{generator.get_port(volume.kind)}"}
            for volume in generator.volumes.values()]})
        self.broadcast_command("age")
        for index in range(snapshot_count):
            for generator in self.generators:
                generator.cluster.run_commands([["snapshot", "create", f"{name}@s{index}"]
                                                for name, volume in generator.volumes.items()
                                                if volume.kind != "bucket"])
            self.broadcast_command("change", lambda _: {"fraction": SNAPSHOT_CHANGE_FRACTION})
        if self.get_total("error_count") > 0:
            raise BenchmarkError(f"writing the initial data failed: {self.list_messages()}")

    def update_probes(self, measure: list[str], stop: list[str], start: list[str], interval: float) -> dict[str, float]:
        """Returns, for each volume in `measure`, the longest gap in milliseconds since it was last measured."""
        replies = self.broadcast_command("probe", lambda generator: {
            "measure": generator.select_names(measure), "stop": generator.select_names(stop),
            "start": generator.select_names(start), "interval": int(interval * 1e9)})
        return {name: gap / 1e6 for reply in replies for name, gap in reply["longest_gaps"].items()}

    def stop_load(self) -> dict[str, list[list[int]]]:
        """Returns each volume's requests as [intended time, send delay, latency], in nanoseconds."""
        return {name: samples for reply in self.broadcast_command("stop") for name, samples in reply["samples"].items()}

    def verify_volumes(self) -> list[str]:
        """Reads everything back through new gateways, which have no cached routes. Returns every problem so far."""
        self.restart_gateways()
        self.broadcast_command("verify")
        problems = self.list_messages()
        expected_bytes = sum(volume.data_bytes >> 12 << 12
                             for generator in self.generators for volume in generator.volumes.values())
        if (verified_bytes := self.get_total("verified_bytes")) != expected_bytes:
            problems.append(f"{verified_bytes} of {expected_bytes} bytes were read back as written")
        return problems

    def list_pids(self) -> dict[str, list[int]]:
        return {"gateways": [gateway.pid for generator in self.generators for gateway in generator.gateways],
                "generators": [generator.process.pid for generator in self.generators]}

    def get_total(self, field: str) -> int:
        return sum(int(generator.totals[field]) for generator in self.generators)

    def list_messages(self) -> list[str]:
        return [message for generator in self.generators for message in generator.totals["messages"]]


class ProbeRotation:
    """Keeps a fixed number of continuous 4 KiB writers on volumes that have yet to move, in a seeded order.

    A writer on every volume would fill the links. A probe counts only if a scan that began after it still showed its
    volume in the rack, so that it spans the handoff. It ends once a scan shows that the volume has left.
    """

    def __init__(self, options: Options, tenants: Tenants, volumes: list[Volume], link_count: int,
                 generator: random.Random) -> None:
        self.interval = options.probe_interval
        self.tenants = tenants
        self.candidates = [volume.name for volume in volumes if volume.is_moved and options.load != "none"]
        generator.shuffle(self.candidates)
        fleet_bytes_per_interval = link_count * (options.link_rate or 0) / 8 * options.probe_interval
        self.probe_count = options.probe_count or max(
            MIN_PROBE_COUNT, int(LOAD_FRACTION * fleet_bytes_per_interval / MEAN_REQUEST_BYTES))
        self.spans_handoff: dict[str, bool] = {}  # The running probes.
        self.gaps_ms: dict[str, float] = {}

    def measure_running(self) -> list[float]:
        return list(self.tenants.update_probes(list(self.spans_handoff), [], [], self.interval).values())

    def rotate_probes(self, remaining_names: set[str]) -> None:
        """`remaining_names` are the volumes with a copy in the rack, in a scan that began after the previous call."""
        finished = [name for name in self.spans_handoff if name not in remaining_names]
        measured = [name for name in finished if self.spans_handoff[name]]
        self.spans_handoff = {name: True for name in self.spans_handoff if name in remaining_names}
        self.candidates = [name for name in self.candidates if name in remaining_names]
        free_count = self.probe_count - len(self.spans_handoff)
        started, self.candidates = self.candidates[:free_count], self.candidates[free_count:]
        self.spans_handoff |= dict.fromkeys(started, False)
        self.gaps_ms |= self.tenants.update_probes(measured, finished, started, self.interval)
