"""What the file system under a local cluster costs and allows."""

import concurrent.futures
import contextlib
import os
import shutil
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from drain_benchmark.free_space import is_in_memory
from io_benchmark.fio import run_fio

CALIBRATION_MIB = 256
RESERVATION_FILE_MIB = 64
RESERVATION_THREAD_COUNT = 16
RELEASE_LEAD_BYTES = 1 << 30
RELEASE_INTERVAL_SECONDS = 0.01


@contextlib.contextmanager
def mount_huge_pages(directory: Path) -> Iterator[Path]:
    """Yields a new tmpfs with huge pages inside `directory` if that is a tmpfs and mount succeeds, else `directory`.

    The kernel takes one lock, which all local nodes share, to allocate a 4 KiB page and again at its first read. That
    limits the whole cluster to about 4.5 GiB/s. Separate hosts and disks have no such limit.
    """
    if not is_in_memory(directory):
        yield directory
        return
    with tempfile.TemporaryDirectory(prefix="fhv-bench-", dir=directory) as mount_point:
        options = f"huge=within_size,size={shutil.disk_usage(directory).free}"
        result = subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", mount_point], capture_output=True)
        try:
            yield Path(mount_point)
        finally:
            if result.returncode == 0:
                subprocess.run(["umount", "--lazy", mount_point], check=True)


class MemoryReservation:
    """On tmpfs, holds `byte_count` bytes of written pages, which the kernel hands out first once they are freed.

    In a virtual machine, the first write to any other page waits for the hypervisor, ten times as long as the write
    itself. A disk has no such cost.
    """

    def __init__(self, directory: Path, byte_count: int) -> None:
        self.directory = directory
        file_count = (byte_count >> 20) // RESERVATION_FILE_MIB if is_in_memory(directory) else 0
        self.paths = [directory / f"reservation-{index}" for index in range(file_count)]
        with concurrent.futures.ThreadPoolExecutor(RESERVATION_THREAD_COUNT) as executor:
            list(executor.map(self.write_file, self.paths))

    @staticmethod
    def write_file(path: Path) -> None:
        data = bytes(1 << 20)
        with path.open("wb", buffering=0) as file:
            file.truncate(RESERVATION_FILE_MIB << 20)  # A file gets huge pages only within its size.
            for _ in range(RESERVATION_FILE_MIB):
                file.write(data)

    @contextlib.contextmanager
    def release_on_demand(self) -> Iterator[None]:
        """Frees pages just ahead of their use, since the hypervisor takes back those that stay free for seconds."""
        max_used_bytes = shutil.disk_usage(self.directory).used - RELEASE_LEAD_BYTES
        stop_event = threading.Event()

        def release_files() -> None:
            while self.paths and shutil.disk_usage(self.directory).used > max_used_bytes:
                self.paths.pop().unlink()

        def run_releases() -> None:
            while not stop_event.wait(RELEASE_INTERVAL_SECONDS):
                release_files()

        release_files()
        thread = threading.Thread(target=run_releases)
        thread.start()
        try:
            yield
        finally:
            stop_event.set()
            thread.join()
            self.release_all()

    def release_all(self) -> None:
        while self.paths:
            self.paths.pop().unlink()


def measure_new_page_cost(directory: Path) -> float:
    """Returns the CPU seconds per GiB that tmpfs spends on new pages, beyond an overwrite. A disk has no such cost."""
    data = os.urandom(1 << 20)
    seconds = []
    MemoryReservation(directory, 2 * CALIBRATION_MIB << 20).release_all()
    with (directory / "calibration").open("wb", buffering=0) as file:
        file.truncate(CALIBRATION_MIB << 20)
        for _ in range(2):
            start_time = time.thread_time()
            for index in range(CALIBRATION_MIB):
                os.pwrite(file.fileno(), data, index << 20)
            seconds.append(time.thread_time() - start_time)
    (directory / "calibration").unlink()
    return round((seconds[0] - seconds[1]) * 1024 / CALIBRATION_MIB, 2)


def measure_disk_copy(directory: Path, byte_count: int, is_aged: bool = False) -> int:
    """Returns the MiB/s at which one disk reads data and writes it durably at once, as local nodes do in a move.

    Aged data is read in random requests of 4 to 16 KiB.
    """
    common = [f"--directory={directory}", f"--size={byte_count}", "--bs=1M", "--ioengine=io_uring", "--iodepth=8",
              "--direct=1"]
    read_arguments = ["--rw=randread", "--bsrange=4k-16k", "--iodepth=256"] if is_aged else ["--rw=read"]
    run_fio([*common, "--name=source", "--rw=write", "--end_fsync=1"])
    start_time = time.monotonic()
    run_fio([*common, "--name=source", *read_arguments, "--name=target", "--rw=write", "--sync=dsync"])
    seconds = time.monotonic() - start_time
    for name in ("source", "target"):
        (directory / f"{name}.0.0").unlink()
    return round(byte_count / 2**20 / seconds)
