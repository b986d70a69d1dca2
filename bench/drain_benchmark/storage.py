"""What the file system under a local cluster costs and allows."""

import concurrent.futures
import contextlib
import os
import time
from collections.abc import Iterator
from pathlib import Path

from drain_benchmark.free_space import is_in_memory
from io_benchmark.fio import run_fio

CALIBRATION_MIB = 256
RESERVATION_FILE_COUNT = 16


@contextlib.contextmanager
def reserve_memory(directory: Path, byte_count: int) -> Iterator[None]:
    """On tmpfs, holds `byte_count` bytes of written pages, which the kernel hands out first once they are freed.

    In a virtual machine, the first write to any other page waits for the hypervisor, ten times as long as the write
    itself. A disk has no such cost.
    """
    paths = [directory / f"reservation-{index}" for index in range(RESERVATION_FILE_COUNT * is_in_memory(directory))]
    data = bytes(1 << 20)

    def write_file(path: Path) -> None:
        with path.open("wb", buffering=0) as file:
            for _ in range(byte_count // len(paths) >> 20):
                file.write(data)

    with concurrent.futures.ThreadPoolExecutor(RESERVATION_FILE_COUNT) as executor:
        list(executor.map(write_file, paths))
        yield
        list(executor.map(Path.unlink, paths))


def measure_new_page_cost(directory: Path) -> float:
    """Returns the CPU seconds per GiB that tmpfs spends on new pages, beyond an overwrite. A disk has no such cost."""
    data = os.urandom(1 << 20)
    seconds = []
    with (directory / "calibration").open("wb", buffering=0) as file:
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
