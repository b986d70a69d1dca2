"""Block volumes through the NBD gateway, under fio's nbd engine."""

import dataclasses
import functools
import socket
from collections.abc import Iterator

from drain_benchmark.cluster import BenchmarkError, wait_until
from io_benchmark.fio import format_duration_arguments, run_fio
from io_benchmark.suite import Context, Figures, Load, Suite, measure_servers

VOLUME_COUNT = 4
# Each 4 KiB written is new random data with its offset and checksum, which the final pass checks.
STAMP_ARGUMENTS = ["--verify=crc32c", "--verify_interval=4k", "--do_verify=0"]


@dataclasses.dataclass(frozen=True)
class Job:
    arguments: str
    volume_prefix: str = "single"  # "single" is one volume of the whole data size; the others share it among four.


JOBS = {
    "nbd_read_4k_depth_1": Job("--rw=randread --bs=4k --iodepth=1"),
    "nbd_read_4k_depth_32": Job("--rw=randread --bs=4k --iodepth=32"),
    "nbd_read_1m_depth_8": Job("--rw=read --bs=1M --iodepth=8"),
    "nbd_write_4k_depth_1": Job("--rw=randwrite --bs=4k --iodepth=1"),
    "nbd_write_4k_depth_32": Job("--rw=randwrite --bs=4k --iodepth=32"),
    "nbd_write_4k_depth_32_zipf": Job("--rw=randwrite --bs=4k --iodepth=32 --random_distribution=zipf:1.1"),
    "nbd_write_1m_depth_8": Job("--rw=write --bs=1M --iodepth=8"),
    "nbd_write_4k_4_volumes_prefilled": Job("--rw=randwrite --bs=4k --iodepth=32", "prefilled"),
    "nbd_write_4k_4_volumes_thin": Job("--rw=randwrite --bs=4k --iodepth=32", "thin"),
}
# The latency of a depth-1 writer while another volume with the same owner and mirror takes all that it can.
NEIGHBOUR_JOB = "nbd_write_4k_depth_1_beside_hot_volume"


def start_gateway(context: Context) -> str:
    """Returns an NBD URI with {} for the export name."""
    cluster = context.cluster
    if context.uses_tcp:
        with socket.create_server(("127.0.0.1", 0)) as probe:
            port = probe.getsockname()[1]
        cluster.start_gateway("nbd", port)
        return f"nbd://127.0.0.1:{port}/{{}}"
    path = cluster.root / "nbd.socket"
    cluster.spawn_command("nbd", "gateway", "nbd", "--listen", f"unix:{path}", "--retry-timeout", "60s")
    if not wait_until(path.exists, cluster.options.timeout, 0.02):
        raise BenchmarkError(f"the NBD gateway did not start: {cluster.read_log_tail('nbd')}")
    return f"nbd+unix:///{{}}?socket={path}"


class Volumes:
    """Creates each set of volumes at its first use."""

    def __init__(self, context: Context) -> None:
        self.context = context
        self.uri = start_gateway(context)
        self.sections: dict[str, list[str]] = {}

    def open_sections(self, prefix: str) -> list[str]:
        """Returns one fio section per volume."""
        if prefix in self.sections:
            return self.sections[prefix]
        node_count = self.context.cluster.options.nodes
        volume_count = 1 if prefix in ("single", "hot") else VOLUME_COUNT
        size_mib = self.context.data_size // volume_count >> 20
        sections = self.sections[prefix] = []
        for index in range(volume_count):
            name = f"{prefix}{index}"
            self.context.cluster.run_command("volume", "create", name, "--kind", "block", "--size", f"{size_mib}M",
                                             "--owner", f"n{index % node_count}",
                                             "--mirror", f"n{(index + 1) % node_count}")
            sections += [f"--name={name}", "--ioengine=nbd", f"--uri={self.uri.format(name)}", f"--size={size_mib}M"]
        if is_prefilled(prefix):
            run_fio(["--rw=write", "--bs=1M", "--iodepth=8", *STAMP_ARGUMENTS, *sections])
        return sections

    def verify_contents(self) -> None:
        for prefix in filter(is_prefilled, self.sections):
            run_fio(["--rw=read", "--bs=1M", "--iodepth=8", *STAMP_ARGUMENTS[:-1], *self.sections[prefix]])
        self.context.cluster.run_command("verify")


def is_prefilled(prefix: str) -> bool:
    return prefix in ("single", "prefilled")


def prepare_job(volumes: Volumes, name: str) -> list[str]:
    """Returns fio's arguments. Its first group of sections is the one that is reported."""
    arguments = format_duration_arguments(volumes.context.duration)
    if name == NEIGHBOUR_JOB:
        return [*arguments, *STAMP_ARGUMENTS, "--rw=randwrite", "--bs=4k", *volumes.open_sections("single"),
                *volumes.open_sections("hot"), "--new_group", "--iodepth=256"]
    job = JOBS[name]
    stamp_arguments = STAMP_ARGUMENTS if "write" in job.arguments else []
    return [*arguments, *stamp_arguments, *job.arguments.split(), *volumes.open_sections(job.volume_prefix)]


def run_jobs(context: Context) -> Iterator[tuple[str, Figures]]:
    volumes = Volumes(context)
    for name in context.job_names:
        run_load: functools.partial[Load] = functools.partial(run_fio, prepare_job(volumes, name))
        yield name, run_load().figures if name == NEIGHBOUR_JOB else measure_servers(context.cluster, run_load)
    volumes.verify_contents()


SUITE = Suite([*JOBS, NEIGHBOUR_JOB], run_jobs)
