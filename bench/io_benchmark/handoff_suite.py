"""The interruption that a continuous writer sees when its volume moves, with nothing else running."""

import itertools
import os
import threading
import time
from collections.abc import Iterator

import nbd  # type: ignore[import]

from drain_benchmark.cluster import BenchmarkError
from drain_benchmark.report import summarize_values
from io_benchmark.nbd_suite import start_gateway
from io_benchmark.suite import Context, Figures, Suite

JOB = "handoff_interruption"
MOVE_COUNT = 200
BLOCK_SIZE = 4096
BLOCK_COUNT = 2048


class Writer:
    """Writes 4 KiB at depth 1, and records the gaps between the acknowledgements.

    Its blocks are `stride` bytes apart.
    """

    def __init__(self, uri: str, stride: int = BLOCK_SIZE) -> None:
        self.offsets = range(0, BLOCK_COUNT * stride, stride)
        self.handle = nbd.NBD()
        self.handle.connect_uri(uri)
        self.expected = {offset: self.handle.pread(BLOCK_SIZE, offset) for offset in self.offsets}
        self.gaps: list[float] = []
        self.is_stopping = False
        self.thread = threading.Thread(target=self.write_blocks, daemon=True)
        self.thread.start()

    def write_blocks(self) -> None:
        last_time = time.monotonic()
        for offset in itertools.cycle(self.offsets):
            if self.is_stopping:
                return
            block = self.expected[offset] = os.urandom(BLOCK_SIZE)
            self.handle.pwrite(block, offset)
            now = time.monotonic()
            self.gaps.append(now - last_time)
            last_time = now

    def take_longest_gap_ms(self) -> float:
        """Covers the time since the last call, including the write that is in progress."""
        gap_count = len(self.gaps)
        while len(self.gaps) == gap_count:
            if not self.thread.is_alive():
                raise BenchmarkError("a write failed")
            time.sleep(0.001)
        gaps, self.gaps = self.gaps, []
        return max(gaps) * 1e3

    def stop_and_verify(self) -> None:
        self.is_stopping = True
        self.thread.join()
        if any(self.handle.pread(BLOCK_SIZE, offset) != block for offset, block in self.expected.items()):
            raise BenchmarkError("the volume differs from the acknowledged writes")


def run_jobs(context: Context) -> Iterator[tuple[str, Figures]]:
    cluster = context.cluster
    cluster.run_command("volume", "create", "moved", "--kind", "block", "--size", str(BLOCK_COUNT * BLOCK_SIZE))
    writer = Writer(start_gateway(context).format("moved"))
    node_names = [f"n{index}" for index in range(cluster.options.nodes)]
    moving_gaps, control_gaps = [], []
    for index in range(MOVE_COUNT):
        volume = cluster.scan_volumes()["moved"]
        spare_names = [name for name in node_names if name not in (volume["owner"], volume["mirror"])]
        source = volume["mirror" if index % 3 == 2 else "owner"]
        writer.take_longest_gap_ms()
        start_time = time.monotonic()
        cluster.run_command("move", "moved", "--from", source, "--to", spare_names[index % len(spare_names)])
        moving_gaps.append(writer.take_longest_gap_ms())
        time.sleep(time.monotonic() - start_time)
        control_gaps.append(writer.take_longest_gap_ms())
    writer.stop_and_verify()
    yield JOB, {f"{prefix}{name}_ms": summarize_values(gaps)[name]
                for prefix, gaps in (("", moving_gaps), ("no_move_", control_gaps)) for name in ("p50", "p99", "max")}


SUITE = Suite([JOB], run_jobs)
