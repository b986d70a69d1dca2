"""How long each class of the nodes' threads runs, and how long it waits for a CPU."""

import collections
import contextlib
from pathlib import Path

from drain_benchmark.cluster import Document

CLASSES_BY_THREAD_NAME = {"fhv-bulk": "senders", "fhv-receive": "receivers", "fhv-job": "jobs"}


def read_thread_counters(pids: list[int]) -> dict[tuple[str, str], list[int]]:
    """Maps a thread's class and id to its nanoseconds on a CPU, its nanoseconds in a run queue, and its time slices."""
    counters = {}
    for pid in pids:
        for task in Path(f"/proc/{pid}/task").glob("*"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                name = (task / "comm").read_text().strip()
                thread_class = "event_loops" if task.name == str(pid) else CLASSES_BY_THREAD_NAME.get(name, "others")
                counters[thread_class, task.name] = list(map(int, (task / "schedstat").read_text().split()))
    return counters


class ThreadMeter:
    """Measures from its construction. It omits the threads that have exited."""

    def __init__(self, pids: list[int]) -> None:
        self.pids = pids
        self.start_counters = read_thread_counters(pids)

    def measure_classes(self) -> Document:
        totals: dict[str, list[int]] = collections.defaultdict(lambda: [0, 0, 0])
        for key, counters in read_thread_counters(self.pids).items():
            for index, (start, end) in enumerate(zip(self.start_counters.get(key, [0, 0, 0]), counters)):
                totals[key[0]][index] += end - start
        return {name: {"running_seconds": round(running / 1e9, 2), "run_queue_seconds": round(waiting / 1e9, 2),
                       "time_slices": slice_count} for name, (running, waiting, slice_count) in sorted(totals.items())}
