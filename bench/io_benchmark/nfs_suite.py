"""The jobs of file_suite through the NFS gateway, with libnfs. Each process mounts its own directory."""

import functools
import os
import random
import tarfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from drain_benchmark.cluster import BenchmarkError
from io_benchmark.file_suite import (SMALL_FILE_SIZE, count_visited_files, create_archive, run_processes, time_calls,
                                     time_visits)
from io_benchmark.libnfs import STAT_MTIME_INDEX, STAT_SIZE_INDEX, NfsMount
from io_benchmark.suite import Context, Figures, Load, Suite, measure_servers, start_gateway

VOLUME_NAME = "exported"
STREAM_BLOCK_SIZE = 1 << 20
POOL_SIZE = 16 << 20  # A stream's blocks are slices of this much random data.


def mount_directory(port: int, directory: Path, is_new: bool = True) -> NfsMount:
    if is_new:
        mount_directory(port, directory.parent, False).call_function("mkdir2", f"/{directory.name}", 0o755)
    return NfsMount(f"nfs://127.0.0.1{directory}?nfsport={port}&mountport={port}")


def create_files(port: int, duration: float, max_count: int, directory: Path) -> list[float]:
    mount = mount_directory(port, directory)

    def create_file(index: int) -> None:
        with mount.open_file(f"/{index}", 0o644) as handle:
            mount.write_data(handle, 0, random.randbytes(SMALL_FILE_SIZE))
            mount.call_function("fsync", handle)

    return time_calls(create_file, duration, max_count)


def stat_files(port: int, duration: float, file_count: int, directory: Path) -> list[float]:
    mount = mount_directory(port, directory, False)
    return time_visits(lambda name: mount.get_status_field(f"/{name}", STAT_SIZE_INDEX), duration, file_count)


@functools.cache
def create_pool() -> bytes:
    return random.Random(0).randbytes(POOL_SIZE)


def get_block(directory: Path, index: int) -> bytes:
    offset = (index * 64 + int(directory.name)) * 4099 % (POOL_SIZE - STREAM_BLOCK_SIZE)
    return create_pool()[offset:offset + STREAM_BLOCK_SIZE]


def write_stream(port: int, duration: float, max_count: int, directory: Path) -> list[float]:
    """The gateway answers every WRITE as stable, so no block needs a COMMIT."""
    mount = mount_directory(port, directory)
    with mount.open_file("/stream", 0o644) as handle:
        latencies = time_calls(
            lambda index: mount.write_data(handle, index * STREAM_BLOCK_SIZE, get_block(directory, index)), duration,
            max_count)
        index = random.randrange(len(latencies))
        if mount.read_data(handle, index * STREAM_BLOCK_SIZE, STREAM_BLOCK_SIZE) != get_block(directory, index):
            raise BenchmarkError(f"block {index} of {directory}/stream differs from what was written")
    return latencies


def prepare_create(context: Context, port: int, directory: Path, process_count: int) -> Callable[[], Load]:
    worker = functools.partial(create_files, port, context.duration, 1 << 30)
    return functools.partial(run_processes, worker, directory, process_count)


def prepare_stat(context: Context, port: int, directory: Path, process_count: int) -> Callable[[], Load]:
    file_count = count_visited_files(context, process_count)
    run_processes(functools.partial(create_files, port, float("inf"), file_count), directory, process_count)
    worker = functools.partial(stat_files, port, context.duration, file_count)
    return functools.partial(run_processes, worker, directory, process_count)


def prepare_stream(context: Context, port: int, directory: Path, process_count: int) -> Callable[[], Load]:
    create_pool()
    block_count = context.data_size // 2 // process_count // STREAM_BLOCK_SIZE
    worker = functools.partial(write_stream, port, context.duration, block_count)
    return functools.partial(run_processes, worker, directory, process_count)


def extract_entry(mount: NfsMount, entry: tarfile.TarInfo, data: bytes) -> None:
    """Makes the calls of tar as root, with one write for the whole file, as a caching client sends it."""
    path = f"/{entry.name}"
    if entry.isdir():
        mount.call_function("mkdir2", path, entry.mode)
    else:
        with mount.open_file(path, entry.mode & 0o700) as handle:
            mount.write_data(handle, 0, data)
            mount.set_times(handle, int(entry.mtime))
            mount.call_function("fchown", handle, entry.uid, entry.gid)
            mount.call_function("fchmod", handle, entry.mode)


def prepare_untar(context: Context, port: int, directory: Path) -> Callable[[], Load]:
    with tarfile.open(create_archive(context)[0]) as archive:
        entries = [(entry, file.read() if (file := archive.extractfile(entry)) else b"") for entry in archive]
    mount = mount_directory(port, directory, False)
    for parent in reversed(Path(entries[0][0].name).parents[:-1]):
        mount.call_function("mkdir2", f"/{parent}", 0o755)

    def extract_archive() -> Load:
        start_time = time.monotonic()
        for entry, data in entries:
            extract_entry(mount, entry, data)
        seconds = time.monotonic() - start_time
        for entry, data in random.sample([pair for pair in entries if pair[1]], 100):
            with mount.open_file(f"/{entry.name}") as handle:
                content = mount.read_data(handle, 0, len(data) + 1)
            if content != data or mount.get_status_field(f"/{entry.name}", STAT_MTIME_INDEX) != int(entry.mtime):
                raise BenchmarkError(f"{entry.name} differs from the archive")
        return Load(len(entries), 0, {"iops": len(entries) / seconds, "seconds": seconds})

    return extract_archive


JOBS: dict[str, Callable[[Context, int, Path], Callable[[], Load]]] = {
    "nfs_create_fsync_1": functools.partial(prepare_create, process_count=1),
    "nfs_create_fsync_16": functools.partial(prepare_create, process_count=16),
    "nfs_stat_1": functools.partial(prepare_stat, process_count=1),
    "nfs_stat_16": functools.partial(prepare_stat, process_count=16),
    "nfs_untar": prepare_untar,
    "nfs_write_1m_1": functools.partial(prepare_stream, process_count=1),
    "nfs_write_1m_8": functools.partial(prepare_stream, process_count=8),
}


def run_jobs(context: Context) -> Iterator[tuple[str, Figures]]:
    cluster = context.cluster
    cluster.run_command("volume", "create", VOLUME_NAME, "--kind", "file")
    cluster.run_command("export", "set", VOLUME_NAME, "127.0.0.1,no_root_squash")
    port = start_gateway(cluster, "nfs")
    for name in context.job_names:
        directory = Path("/", VOLUME_NAME, name)
        mount_directory(port, directory)
        yield name, measure_servers(cluster, JOBS[name](context, port, directory))
    cluster.run_command("verify", VOLUME_NAME)


SUITE = Suite([name for name in JOBS if name != "nfs_untar" or os.geteuid() == 0], run_jobs)
