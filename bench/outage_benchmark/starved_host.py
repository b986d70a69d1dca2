"""One host receives only a limited number of packets a second, and queues the others, like a starved tunnel."""

import concurrent.futures
import json
import subprocess
import time

from drain_benchmark.cluster import Document, log_progress
from drain_benchmark.report import summarize_values
from outage_benchmark.fleet import FAILED_RACK, LoadedFleet
from outage_benchmark.restart import DOWNTIME_SECONDS

PACKET_COST_BYTES = 30_000  # Added to each packet's size, so that the queue's rate hardly depends on it.
QUEUE_BYTES = 4_000_000_000
UNLIMITED_PACKET_RATE = 1_000_000
STARVED_RATE_FACTOR = 0.5  # Of the host's normal packet rate, during --window.
DEFAULT_RATE_FACTOR = 3  # The same afterwards.
DEFAULT_RESTART_PACKET_RATE = 2000  # Not relative, since a restart's work does not depend on the tenants' load.
SAMPLE_SECONDS = 10


class PacketQueue:
    """The queue of the cluster's router towards the host of a node."""

    def __init__(self, node: Document) -> None:
        prefix, _, index = node["network_namespace"].rpartition("n")
        self.command = ["tc", "-netns", f"{prefix}router"]
        self.device = ["dev", f"port{index}"]
        subprocess.run([*self.command, "qdisc", "delete", *self.device, "root"], check=True)
        self.set_rate(UNLIMITED_PACKET_RATE)

    def set_rate(self, packets_per_second: float) -> None:
        rate_bits = round(8 * PACKET_COST_BYTES * packets_per_second)
        subprocess.run([*self.command, "qdisc", "replace", *self.device, "root", "handle", "1:", "stab", "overhead",
                        str(PACKET_COST_BYTES), "tbf", "rate", f"{rate_bits}bit", "burst", str(20 * PACKET_COST_BYTES),
                        "limit", str(QUEUE_BYTES)], check=True)

    def count_packets(self) -> tuple[int, int]:
        """Returns how many have arrived, and how many are queued."""
        output = subprocess.check_output([*self.command, "-s", "-json", "qdisc", "show", *self.device])
        counters = json.loads(output)[0]
        return counters["packets"] + counters["qlen"] + counters["drops"], counters["qlen"]

    def measure_arrivals(self, seconds: float) -> tuple[int, int]:
        """Returns the arrivals per second, and how many packets are queued at the end."""
        start_count, _ = self.count_packets()
        time.sleep(seconds)
        end_count, queued_count = self.count_packets()
        return round((end_count - start_count) / seconds), queued_count


def summarize_samples(samples: list[tuple[int, int]], normal_rate: int, capacity: float) -> Document:
    return {"normal_packets_per_second": normal_rate,
            "relative_packet_rates": [round(rate / normal_rate, 1) for rate, _ in samples],
            "queue_seconds": [round(queued_count / capacity, 1) for _, queued_count in samples]}


def run_starved_host(fleet: LoadedFleet) -> Document:
    options = fleet.options
    queue = PacketQueue(fleet.nodes[fleet.list_rack_nodes(FAILED_RACK)[0]])
    fleet.set_load(1)
    time.sleep(options.window)
    normal_rate, _ = queue.measure_arrivals(options.window)
    log_progress(f"Starving the host, which receives {normal_rate} packets a second")
    queue.set_rate(STARVED_RATE_FACTOR * normal_rate)
    samples = [queue.measure_arrivals(options.window)]
    queue.set_rate(capacity := (options.severity or DEFAULT_RATE_FACTOR) * normal_rate)
    samples += [queue.measure_arrivals(SAMPLE_SECONDS) for _ in range(round(options.duration / SAMPLE_SECONDS))]
    queue.set_rate(UNLIMITED_PACKET_RATE)
    fleet.stop_load()
    return summarize_samples(samples, normal_rate, capacity)


def run_starved_restart(fleet: LoadedFleet) -> Document:
    """Every node is killed and started again, while the queue passes --severity packets a second."""
    cluster, options = fleet.cluster, fleet.options
    queue = PacketQueue(fleet.nodes[fleet.list_rack_nodes(FAILED_RACK)[0]])
    fleet.set_load(1)
    time.sleep(options.window)
    normal_rate, _ = queue.measure_arrivals(options.window)
    log_progress(f"Killing every node; the starved host receives {normal_rate} packets a second")
    queue.set_rate(capacity := options.severity or DEFAULT_RESTART_PACKET_RATE)
    cluster.kill_processes(list(fleet.nodes))
    time.sleep(DOWNTIME_SECONDS)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        # A start waits for the node's answer, which the queue can delay beyond the command's timeout.
        for name in fleet.nodes:
            executor.submit(cluster.run_command, "cluster", "start", name)
        samples = [queue.measure_arrivals(SAMPLE_SECONDS) for _ in range(round(options.duration / SAMPLE_SECONDS))]
        queue.set_rate(UNLIMITED_PACKET_RATE)
    fleet.stop_load()
    latencies = [(end - start) / 1e9 for start, end in fleet.list_requests(fleet.names)]
    return {**summarize_samples(samples, normal_rate, capacity), "latency_seconds": summarize_values(latencies)}
