"""Measures, under load, how soon I/O and redundancy return after faults of a node with many volumes. Needs root."""

import os
import statistics
import threading
import time

from fault_suite.clients import BlockClient, get_size
from fault_suite.history import OK
from fault_suite.machines import Machines, start_orchestrator
from fault_suite.workload import Workload, list_volume_specs, log_progress, map_in_parallel

VICTIM = "n0"
MEBIBYTE = 1 << 20
BULK_OFFSET = 1 << 40


def add_options(parser):
    add = parser.add_argument
    add("--nodes", type=int, default=12, help="the number of nodes")
    add("--link-mbit", type=int, default=1000, help="each node's link rate")
    add("--volumes", type=int, default=200, help="the 5 TiB block volumes that the failing node owns")
    add("--large-volumes", type=int, default=8, help="how many of them hold --large-mib; the others hold 0.2 MiB")
    add("--large-mib", type=int, default=128, help="the data of a large volume")
    add("--iops", type=float, default=6, help="each volume's request rate")
    add("--repeats", type=int, default=3, help="how often each interruption is measured")
    add("--away-seconds", type=float, default=30, help="the absence before a resynchronization")
    add("--grace-seconds", type=int, default=60, help="the nodes' --backfill-grace and the orchestrator's --grace")


def summarize_seconds(samples):
    return {"median": round(statistics.median(samples), 3), "maximum": round(max(samples), 3)}


class RecoveryBenchmark:
    def __init__(self, cluster, options, history):
        self.options = options
        self.machines = Machines(cluster, options.nodes, link_rate=f"{options.link_mbit}mbit", disk_names=[VICTIM],
                                 disk_size=(2048 + 3 * options.large_volumes * options.large_mib) * MEBIBYTE,
                                 arguments=["--backfill-grace", f"{options.grace_seconds}s"])
        specs = list_volume_specs(options.volumes, ["block"], owner=VICTIM, size="5T")
        self.workload = Workload(cluster, specs, options.seed, key_count=16, interval=1 / options.iops,
                                 retry_timeouts=("120s",), history=history, scan_interval=1)
        gateway = self.workload.get_endpoint("block", "120s")
        self.probes = [BlockClient(history, "probe", name, gateway) for name in self.workload.clients]
        for probe in self.probes[:options.large_volumes]:
            probe.connect()
            for index in range(options.large_mib):
                probe.handle.pwrite(os.urandom(MEBIBYTE), BULK_OFFSET + index * MEBIBYTE)

    def wait_for_roles(self, sends_moves):
        """A node waits twice as long after each failure before it takes its roles back, which a move overrides."""
        def move_back(name):
            self.workload.cluster.run("move", name, "--to", VICTIM, expected_status=None)

        def list_displaced():
            names = [name for name, volume in self.workload.scan_volumes().items() if volume["owner"] != VICTIM]
            map_in_parallel(move_back, names if sends_moves else [], 4)
            return names

        self.workload.wait_for_volumes(list_displaced, f"{VICTIM} to own every volume again")
        self.workload.wait_until_healthy()

    def measure_interruption(self, inject_fault):
        """Times, from before the fault, one write per volume that is sent after the fault."""
        map_in_parallel(lambda probe: probe.write("0"), self.probes)
        is_injected = threading.Event()
        writes = {}

        def send_write(probe):
            is_injected.wait()
            writes[probe] = probe.write("0")

        threads = [threading.Thread(target=send_write, args=[probe], daemon=True) for probe in self.probes]
        for thread in threads:
            thread.start()
        start = time.monotonic()
        inject_fault()
        is_injected.set()
        for thread in threads:
            thread.join()
        seconds = [writes[probe].end - start for probe in self.probes]
        large_count = self.options.large_volumes
        return {"large": summarize_seconds(seconds[:large_count]), "small": summarize_seconds(seconds[large_count:])}

    def measure_interruptions(self):
        machines = self.machines
        faults = {"none": (lambda _: None, lambda _: None), "crash": (machines.kill, machines.start),
                  "freeze": (machines.freeze, machines.resume),
                  "partition": (machines.isolate, lambda _: machines.heal()),
                  "power_loss": (machines.cut_power, machines.restore_power)}
        results = {name: [] for name in faults}
        with self.workload:
            for name, (inject_fault, end_fault) in [*faults.items()] * self.options.repeats:
                results[name].append(self.measure_interruption(lambda: inject_fault(VICTIM)))
                log_progress(f"{name}: {results[name][-1]}")
                end_fault(VICTIM)
                self.wait_for_roles(sends_moves=True)
        return results

    def measure_resynchronization(self):
        """The tenants stop before the node returns, so that its link carries only the resynchronization."""
        with self.workload:
            self.machines.kill(VICTIM)
            start = time.monotonic()
            time.sleep(self.options.away_seconds)
        written_bytes = sum(get_size(operation.key) for operation in self.workload.history.operations
                            if operation.end > start and operation.outcome == OK and not operation.is_read())
        initial_bytes = self.machines.read_received_bytes(VICTIM)
        self.machines.start(VICTIM)
        self.wait_for_roles(sends_moves=False)
        return {"written_bytes": written_bytes, "limit_bytes": 2 * written_bytes + self.options.volumes * MEBIBYTE,
                "received_bytes": self.machines.read_received_bytes(VICTIM) - initial_bytes}

    def measure_repair(self):
        options, workload = self.options, self.workload
        sizes = [volume["allocated_bytes"] for volume in workload.scan_volumes().values()]
        roofline = max(sum(sizes) / (options.nodes - 1), max(sizes)) / (options.link_mbit * 1e6 / 8)
        start_orchestrator(workload.cluster, "--grace", f"{options.grace_seconds}s")
        with workload:
            self.machines.kill(VICTIM)
            start = time.monotonic()
            workload.wait_for_volumes(lambda: [name for name, volume in workload.scan_volumes().items()
                                               if len(set(volume["complete_copies"]) - {VICTIM}) < 2], "two copies")
            seconds = time.monotonic() - start
        return {"bytes": sum(sizes), "seconds": round(seconds, 2), "roofline_seconds": round(roofline, 2),
                "seconds_after_grace": round(seconds - options.grace_seconds, 2)}


def run(cluster, options, history):
    benchmark = RecoveryBenchmark(cluster, options, history)
    report = {}
    for name, measure in [("resynchronization", benchmark.measure_resynchronization),
                          ("seconds_until_io", benchmark.measure_interruptions), ("repair", benchmark.measure_repair)]:
        report[name] = measure()
        log_progress(f"{name}: {report[name]}")
    return {**report, **benchmark.workload.check(allows_errors=False)}
