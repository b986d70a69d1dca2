"""The use of the destinations' links over time, which shows how a drain starts and ends."""

import threading
import time
from pathlib import Path

from drain_benchmark.cluster import Document

MIN_INTERVAL_SECONDS = 0.05
INTERVAL_SECONDS_PER_LINK = 0.005  # Bounds the meter's own CPU use.
MAX_REPORTED_COUNT = 40
FULL_RATE_FRACTION = 0.9  # Of the median rate.


def read_received_bytes(pid: int) -> int | None:
    """Returns the counter of the link in the namespace of the process, or None if that has exited."""
    try:
        return int(Path(f"/proc/{pid}/net/dev").read_text().partition("eth0:")[2].split()[0])
    except OSError:
        return None


class LinkMeter:
    """Measures from its construction until its result is taken. `pids` has one process behind each link."""

    def __init__(self, pids: list[int], bits_per_second: int) -> None:
        self.received_bytes = dict.fromkeys(pids, 0)
        self.bytes_per_second = len(pids) * bits_per_second / 8
        self.samples = [self.take_sample()]
        self.is_stopped = threading.Event()
        threading.Thread(target=self.record_samples, daemon=True).start()

    def take_sample(self) -> tuple[float, int]:
        for pid, previous in self.received_bytes.items():
            self.received_bytes[pid] = read_received_bytes(pid) or previous
        return time.monotonic(), sum(self.received_bytes.values())

    def record_samples(self) -> None:
        while not self.is_stopped.wait(max(MIN_INTERVAL_SECONDS, INTERVAL_SECONDS_PER_LINK * len(self.received_bytes))):
            self.samples.append(self.take_sample())

    def compute_utilizations(self, samples: list[tuple[float, int]]) -> list[float]:
        return [round((end_bytes - start_bytes) / (end - start) / self.bytes_per_second, 2)
                for (start, start_bytes), (end, end_bytes) in zip(samples, samples[1:])]

    def measure_mean_use(self) -> float:
        self.is_stopped.set()
        (start, start_bytes), (end, end_bytes) = self.samples[0], self.take_sample()
        return round((end_bytes - start_bytes) / (end - start) / self.bytes_per_second, 3)

    def summarize_use(self, end_time: float) -> Document | None:
        """Returns None if the measurement was shorter than one interval."""
        self.is_stopped.set()
        samples = [sample for sample in self.samples if sample[0] <= end_time]
        if not (utilizations := self.compute_utilizations(samples)):
            return None
        median = sorted(utilizations)[len(utilizations) // 2]
        full_index = next(index for index, value in enumerate(utilizations) if value >= FULL_RATE_FRACTION * median)
        stride = len(samples) // MAX_REPORTED_COUNT + 1
        return {"median": median, "seconds_to_full_rate": round(samples[full_index][0] - samples[0][0], 2),
                "series": " ".join(f"{value:.2f}" for value in self.compute_utilizations(samples[::stride]))}
