"""Processes that repeat system calls on mounts, and the detection of a call that hangs."""

import contextlib
import mmap
import os
import signal
import subprocess
import time
from pathlib import Path

from harness.mounts import start_process

HANG_TIMEOUT_SECONDS = 60
MAX_PROCESS_COUNT = 64


def describe_kernel_stacks(process_id):
    """Returns one line for each thread that waits in FUSE, for a page, or uninterruptibly."""
    lines = []
    for path in Path(f"/proc/{process_id}/task").glob("*/stack"):
        with contextlib.suppress(OSError):
            frames = [line.split()[1].split("+")[0] for line in path.read_text().splitlines()]
            is_uninterruptible = ") D " in path.with_name("stat").read_text()
            if is_uninterruptible or any("fuse" in frame or "folio" in frame for frame in frames):
                lines.append(" < ".join(frames[:9]))
    return lines


class RepeatedCalls:
    """A context manager. After a failure it aborts the mounts of `cluster`, since SIGKILL may not end a hung call."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.names = {}  # By process id, of those that run.
        self.indexes = {}
        self.call_counts = memoryview(mmap.mmap(-1, 8 * MAX_PROCESS_COUNT)).cast("Q")
        self.is_stopped = mmap.mmap(-1, 1)

    def __enter__(self):
        return self

    def __exit__(self, exception_type, *_):
        try:
            if exception_type is None:
                self.stop_processes()
        finally:
            if self.names:
                self.abort_processes()

    def start_calls(self, name, generate_calls):
        """Iterates over generate_calls() in a new process. That yields after each call, and may end."""
        def count_calls():
            with contextlib.closing(generate_calls()) as calls:
                for _ in calls:
                    self.call_counts[index] += 1
                    if self.is_stopped[0]:
                        break

        index = len(self.indexes)
        process_id = start_process(count_calls)
        self.names[process_id], self.indexes[process_id] = name, index

    def wait_for_calls(self, call_count, timeout=HANG_TIMEOUT_SECONDS):
        """Returns once each process has ended or made `call_count` more calls. Each call gets `timeout` seconds."""
        counts = {process_id: self.call_counts[self.indexes[process_id]] for process_id in self.names}
        final_counts = {process_id: count + call_count for process_id, count in counts.items()}
        deadlines = dict.fromkeys(counts, time.monotonic() + timeout)
        while pending := [process_id for process_id in self.names if counts[process_id] < final_counts[process_id]]:
            time.sleep(0.02)
            for process_id in pending:
                if (count := self.call_counts[self.indexes[process_id]]) > counts[process_id]:
                    counts[process_id], deadlines[process_id] = count, time.monotonic() + timeout
                assert time.monotonic() < deadlines[process_id], (
                    f"a call of {self.names[process_id]} has not returned for {timeout} s:\n{self.describe_waits()}")
            self.reap_processes()

    def stop_processes(self):
        self.is_stopped[0] = 1
        self.wait_for_calls(float("inf"))

    def reap_processes(self):
        for process_id in list(self.names):
            if (result := os.waitpid(process_id, os.WNOHANG))[0] != 0:
                name = self.names.pop(process_id)
                assert result[1] == 0, f"{name} has ended with status {os.waitstatus_to_exitcode(result[1])}"

    def describe_waits(self):
        names = {**self.names, **{mount.process.pid: mount.path.name for mount in self.cluster.mounts}}
        return "\n".join(f"{name}: {line}" for process_id, name in names.items()
                         for line in describe_kernel_stacks(process_id))

    def abort_processes(self):
        for process_id in self.names:
            os.kill(process_id, signal.SIGKILL)
        for path in [line.split()[1] for line in Path("/proc/self/mounts").read_text().splitlines()]:
            if path.startswith(f"{self.cluster.root}/mount-"):
                subprocess.run(["umount", "--force", "--lazy", "--no-canonicalize", path], check=False)
        for process_id in self.names:
            os.waitpid(process_id, 0)
