"""Faults that make hosts slow. Each lasts for its `with` block."""

import contextlib
import os
import signal
import struct
import subprocess
import tempfile
import threading
from collections.abc import Iterator
from pathlib import Path
from unittest import mock

from drain_benchmark.population import DISK_SIZE, MEAN_REQUEST_BYTES, Volume
from drain_benchmark.tenants import Tenants, build_load_generator
from outage_benchmark.fleet import LoadedFleet
from outage_benchmark.options import DESTINATION_SCENARIOS, Options

RUNNING_FRACTION = 1 / 20  # Of a starved process's pause.
BUSY_VOLUME_NAME = "busy"
BUSY_VOLUME_BYTES = 32 << 20


@contextlib.contextmanager
def prepare_slow_disks(options: Options) -> Iterator[None]:
    """Preloads slow_disk.c into the processes that start meanwhile, if the scenario needs that."""
    if options.scenario not in DESTINATION_SCENARIOS and (options.scenario, options.fault) != ("slow-host", "disk"):
        yield
        return
    with tempfile.TemporaryDirectory(prefix="fhv-slow-disk-") as directory:
        library = f"{directory}/slow_disk.so"
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("slow_disk.c")],
                       check=True)
        sanitizer_options = os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"
        with mock.patch.dict(os.environ, LD_PRELOAD=library, SLOW_DISK_DIRECTORY=directory, FHV_IO_URING="off",
                             ASAN_OPTIONS=sanitizer_options):
            yield


@contextlib.contextmanager
def delay_disks(fleet: LoadedFleet, node_names: list[str], milliseconds: float) -> Iterator[None]:
    def set_delay(microseconds: int) -> None:
        for name in node_names:
            with Path(os.environ["SLOW_DISK_DIRECTORY"], name).open("r+b") as file:
                file.write(struct.pack("I", microseconds))

    set_delay(round(1000 * milliseconds))
    yield
    set_delay(0)


@contextlib.contextmanager
def throttle_links(fleet: LoadedFleet, node_names: list[str], divisor: float) -> Iterator[None]:
    link_rate = fleet.options.link_rate or 0
    link_nodes = list({fleet.cluster.get_link_name(fleet.nodes[name]): name for name in node_names}.values())
    fleet.cluster.throttle_links(link_nodes, round(link_rate / divisor))
    yield
    fleet.cluster.throttle_links(link_nodes, link_rate)


@contextlib.contextmanager
def drop_packets(fleet: LoadedFleet, node_names: list[str], percent: float) -> Iterator[None]:
    """Drops packets to and from the nodes' hosts at random, in the cluster's own router."""
    command = ["ip", "netns", "exec", fleet.nodes["n0"]["network_namespace"].removesuffix("n0") + "router", "nft"]
    addresses = ", ".join({fleet.cluster.get_link_name(fleet.nodes[name]) for name in node_names})
    rules = "".join(f"ip {field} {{ {addresses} }} numgen random mod 10000 < {round(100 * percent)} drop; "
                    for field in ("saddr", "daddr"))
    subprocess.run([*command, "-f", "-"], check=True, text=True,
                   input=f"table ip loss {{\nchain forward {{ type filter hook forward priority 0; {rules}}}\n}}\n")
    yield
    subprocess.run([*command, "delete table ip loss"], check=True)


@contextlib.contextmanager
def starve_processes(fleet: LoadedFleet, node_names: list[str], pause_milliseconds: float) -> Iterator[None]:
    has_ended = threading.Event()

    def alternate_signals() -> None:
        while not has_ended.is_set():
            for signal_number, fraction in ((signal.SIGSTOP, 1), (signal.SIGCONT, RUNNING_FRACTION)):
                for name in node_names:
                    os.kill(fleet.nodes[name]["pid"], signal_number)
                has_ended.wait(fraction * pause_milliseconds / 1000)

    thread = threading.Thread(target=alternate_signals)
    thread.start()
    try:
        yield
    finally:
        has_ended.set()
        thread.join()


@contextlib.contextmanager
def run_busy_tenant(fleet: LoadedFleet, members: dict[str, str], iops: float, data_bytes: int) -> Iterator[None]:
    """Loads a further disk, BUSY_VOLUME_NAME. Its samples are in `fleet` afterwards, until its own load is stopped."""
    fleet.cluster.create_volumes([{"name": BUSY_VOLUME_NAME, "kind": "block", "size": DISK_SIZE, **members}])
    volume = Volume(BUSY_VOLUME_NAME, "block", False, seed=fleet.options.seed, mean_iops=iops, data_bytes=data_bytes)
    tenants = Tenants(fleet.cluster, build_load_generator(fleet.options), [volume])
    tenants.fill_volumes()
    tenants.broadcast_command("start", lambda _: {"rate_factor": 1})
    yield
    fleet.samples = tenants.stop_load()
    fleet.violations += tenants.verify_volumes()


def add_busy_tenant(fleet: LoadedFleet, node_names: list[str],
                    link_fraction: float) -> contextlib.AbstractContextManager[None]:
    """A further disk on the first node offers `link_fraction` times the rate of its link."""
    iops = link_fraction * (fleet.options.link_rate or 0) / 8 / MEAN_REQUEST_BYTES
    return run_busy_tenant(fleet, {"owner": node_names[0]}, iops, BUSY_VOLUME_BYTES)


# With the default of --severity.
FAULTS = {"link": (throttle_links, 25), "disk": (delay_disks, 50), "loss": (drop_packets, 2),
          "cpu": (starve_processes, 190), "tenant": (add_busy_tenant, 2)}


def inject_fault(fleet: LoadedFleet, fault: str, node_names: list[str]) -> contextlib.AbstractContextManager[None]:
    function, default_severity = FAULTS[fault]
    return function(fleet, node_names, fleet.options.severity or default_severity)
