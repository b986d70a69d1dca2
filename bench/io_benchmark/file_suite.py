"""File trees through `fhv mount`, and the same jobs on GlusterFS replica 2 if it is installed."""

import concurrent.futures
import contextlib
import functools
import os
import random
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from drain_benchmark.cluster import BenchmarkError, LocalCluster, wait_until
from drain_benchmark.options import ClusterOptions
from io_benchmark.fio import format_duration_arguments, run_fio
from io_benchmark.gluster import open_gluster
from io_benchmark.suite import Context, Figures, Load, Suite, measure_servers

SMALL_FILE_SIZE = 4096
VISITED_FILE_COUNT = 2048
# About 1,600 real source files, from the packages that the build needs.
ARCHIVE_DIRECTORIES = ["/usr/include/c++", "/usr/include/linux"]


def time_calls(action: Callable[[int], object], duration: float, max_count: int = 1 << 30) -> list[float]:
    """Calls `action` with consecutive indexes, and returns the latency of each call."""
    latencies: list[float] = []
    deadline = time.monotonic() + duration
    while (start_time := time.monotonic()) < deadline and len(latencies) < max_count:
        action(len(latencies))
        latencies.append(time.monotonic() - start_time)
    return latencies


def create_files(directory: Path, duration: float, max_count: int) -> list[float]:
    def create_file(index: int) -> None:
        descriptor = os.open(f"{directory}/{index}", os.O_WRONLY | os.O_CREAT | os.O_EXCL)
        os.write(descriptor, random.randbytes(SMALL_FILE_SIZE))
        os.fsync(descriptor)
        os.close(descriptor)

    directory.mkdir()
    return time_calls(create_file, duration, max_count)


def stat_file(directory: int, name: str) -> int:
    return os.stat(name, dir_fd=directory).st_size


def read_file(directory: int, name: str) -> int:
    descriptor = os.open(name, os.O_RDONLY, dir_fd=directory)
    size = len(os.read(descriptor, SMALL_FILE_SIZE))
    os.close(descriptor)
    return size


def time_visits(get_size: Callable[[str], int], duration: float, file_count: int) -> list[float]:
    """Calls `get_size` on random names below `file_count`."""
    def visit_file(_: int) -> None:
        if (size := get_size(str(random.randrange(file_count)))) != SMALL_FILE_SIZE:
            raise BenchmarkError(f"a file has {size} bytes; expected {SMALL_FILE_SIZE}")

    return time_calls(visit_file, duration)


def visit_files(directory: Path, duration: float, file_count: int, get_size: Callable[[int, str], int]) -> list[float]:
    descriptor = os.open(directory, os.O_DIRECTORY)
    latencies = time_visits(functools.partial(get_size, descriptor), duration, file_count)
    os.close(descriptor)
    return latencies


def run_processes(worker: Callable[[Path], list[float]], directory: Path, process_count: int) -> Load:
    """Each process gets its own subdirectory."""
    with concurrent.futures.ProcessPoolExecutor(process_count) as executor:
        results = list(executor.map(worker, [directory / str(index) for index in range(process_count)]))
    latencies = sorted(latency for result in results for latency in result)
    return Load(len(latencies), 0, {"iops": sum(len(result) / sum(result) for result in results),
                                    "p50_us": latencies[len(latencies) // 2] * 1e6,
                                    "p99_us": latencies[len(latencies) * 99 // 100] * 1e6})


def prepare_create(context: Context, directory: Path, process_count: int) -> Callable[[], Load]:
    worker = functools.partial(create_files, duration=context.duration, max_count=1 << 30)
    return functools.partial(run_processes, worker, directory, process_count)


def count_visited_files(context: Context, process_count: int) -> int:
    return min(VISITED_FILE_COUNT, context.data_size >> 18) // process_count


def prepare_visits(context: Context, directory: Path, process_count: int,
                   get_size: Callable[[int, str], int]) -> Callable[[], Load]:
    file_count = count_visited_files(context, process_count)
    creator = functools.partial(create_files, duration=float("inf"), max_count=file_count)
    run_processes(creator, directory, process_count)
    worker = functools.partial(visit_files, duration=context.duration, file_count=file_count, get_size=get_size)
    return functools.partial(run_processes, worker, directory, process_count)


def create_archive(context: Context) -> tuple[Path, int]:
    """Returns the archive and its number of entries."""
    archive = context.cluster.root / "sources.tar"
    names = subprocess.check_output(["tar", "-cvf", archive, "-C", "/", *(path[1:] for path in ARCHIVE_DIRECTORIES)])
    return archive, len(names.splitlines())


def prepare_untar(context: Context, directory: Path) -> Callable[[], Load]:
    archive, entry_count = create_archive(context)

    def extract_archive() -> Load:
        start_time = time.monotonic()
        subprocess.run(["tar", "-xf", archive, "-C", directory], check=True)
        seconds = time.monotonic() - start_time
        subprocess.run(["tar", "--compare", "-f", archive, "-C", directory], check=True)
        return Load(entry_count, 0, {"iops": entry_count / seconds, "seconds": seconds})

    return extract_archive


def prepare_stream(context: Context, directory: Path, file_count: int, is_write: bool,
                   buffer_offset: int = 0) -> Callable[[], Load]:
    """Each of `file_count` threads writes one new file with an fsync after each MiB, or reads and checks it.

    The buffer starts `buffer_offset` bytes into a page. A FUSE request holds 256 pages, so any offset but 0 makes two
    requests of each MiB.
    """
    arguments = ["--bs=1M", f"--size={context.data_size // 2 // file_count >> 20}M", f"--directory={directory}",
                 "--iomem=mmap", f"--iomem_align={buffer_offset}", "--fallocate=none", "--verify=crc32c",
                 f"--numjobs={file_count}", "--name=stream"]
    write_arguments = ["--rw=write", "--sync=dsync", "--do_verify=0", *arguments]
    if is_write:
        return functools.partial(run_fio, [f"--runtime={round(context.duration * 1000)}ms", *write_arguments])
    run_fio(write_arguments)
    return functools.partial(run_fio, ["--rw=read", *arguments])


def prepare_shared_file(context: Context, directory: Path) -> Callable[[], Load]:
    """16 threads overwrite random 4 KiB blocks of one file, as a database does."""
    target = [f"--size={min(context.data_size, 64 << 20)}", f"--filename={directory}/shared", "--name=shared"]
    run_fio(["--rw=write", "--bs=1M", *target])
    return functools.partial(run_fio, ["--rw=randwrite", "--bs=4k", "--sync=dsync", "--numjobs=16",
                                       *format_duration_arguments(context.duration), *target])


JOBS: dict[str, Callable[[Context, Path], Callable[[], Load]]] = {
    "create_fsync_1": functools.partial(prepare_create, process_count=1),
    "create_fsync_16": functools.partial(prepare_create, process_count=16),
    "stat_1": functools.partial(prepare_visits, process_count=1, get_size=stat_file),
    "stat_16": functools.partial(prepare_visits, process_count=16, get_size=stat_file),
    "read_4k_1": functools.partial(prepare_visits, process_count=1, get_size=read_file),
    "untar": prepare_untar,
    "write_4k_shared_16": prepare_shared_file,
    "write_1m_1": functools.partial(prepare_stream, file_count=1, is_write=True),
    "write_1m_8": functools.partial(prepare_stream, file_count=8, is_write=True),
    "write_1m_unaligned_8": functools.partial(prepare_stream, file_count=8, is_write=True, buffer_offset=16),
    "read_1m_8": functools.partial(prepare_stream, file_count=8, is_write=False),
}


@contextlib.contextmanager
def mount_tree(cluster: LocalCluster[ClusterOptions], directory: Path, cache_timeout: str = "0") -> Iterator[Path]:
    """Mounts the tree that has the name of `directory`."""
    process = cluster.spawn_command("mount", "mount", directory.name, str(directory), "--retry-timeout", "60s",
                                    "--cache-timeout", cache_timeout)
    try:
        wait_until(lambda: directory.is_mount() or process.poll() is not None, cluster.options.timeout, 0.02)
        if not directory.is_mount():
            raise BenchmarkError(f"the mount did not start: {cluster.read_log_tail('mount')}")
        yield directory
    finally:
        process.terminate()
        process.wait()
    cluster.run_command("verify", directory.name)


@contextlib.contextmanager
def open_mount(context: Context, directory: Path, cache_timeout: str) -> Iterator[Path]:
    cluster = context.cluster
    cluster.run_command("volume", "create", directory.name, "--kind", "file")
    with mount_tree(cluster, directory, cache_timeout):
        yield directory
    cluster.run_command("volume", "delete", directory.name)


# Each pair has the same coherence: none of the first two caches, and the last two cache attributes for 1 s.
TARGETS: dict[str, Callable[[Context, Path], contextlib.AbstractContextManager[Path]]] = {
    "file": functools.partial(open_mount, cache_timeout="0"),
    "gluster_coherent": lambda _, directory: open_gluster(directory, is_coherent=True),
    "file_cached": functools.partial(open_mount, cache_timeout="1s"),
    "gluster_default": lambda _, directory: open_gluster(directory, is_coherent=False),
}


def run_jobs(context: Context) -> Iterator[tuple[str, Figures]]:
    for target, open_target in TARGETS.items():
        jobs = [job for job in JOBS if f"{target}_{job}" in context.job_names]
        if not jobs:
            continue
        with (tempfile.TemporaryDirectory(prefix="tree-", dir=context.cluster.root) as path,
              open_target(context, Path(path)) as root):
            for job in jobs:
                (root / job).mkdir()
                run_load = JOBS[job](context, root / job)
                is_peer = target.startswith("gluster")
                yield f"{target}_{job}", run_load().figures if is_peer else measure_servers(context.cluster, run_load)


SUITE = Suite([f"{target}_{job}" for target in TARGETS for job in JOBS
               if not target.startswith("gluster") or shutil.which("glusterd", path="/usr/sbin")], run_jobs)
