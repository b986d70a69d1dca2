"""The roofline: one prewritten file on the nodes' disk. Two copies on that disk get half of its write rates."""

from collections.abc import Iterator

from io_benchmark.fio import format_duration_arguments, run_fio
from io_benchmark.suite import Context, Figures, Suite

JOBS = {
    "disk_write_4k_depth_1": "--rw=randwrite --bs=4k --sync=dsync --ioengine=psync",
    "disk_write_4k_depth_32": "--rw=randwrite --bs=4k --sync=dsync --ioengine=io_uring --iodepth=32",
    "disk_read_4k_depth_1": "--rw=randread --bs=4k --ioengine=psync",
    "disk_read_4k_depth_32": "--rw=randread --bs=4k --ioengine=io_uring --iodepth=32",
    "disk_write_1m_depth_8": "--rw=write --bs=1M --sync=dsync --ioengine=io_uring --iodepth=8",
}


def run_jobs(context: Context) -> Iterator[tuple[str, Figures]]:
    target = ["--name=disk", "--direct=1", f"--size={context.data_size}", f"--directory={context.cluster.root}"]
    run_fio([*target, "--rw=write", "--bs=1M", "--end_fsync=1"])
    for name in context.job_names:
        yield name, run_fio([*target, *JOBS[name].split(), *format_duration_arguments(context.duration)]).figures


SUITE = Suite(list(JOBS), run_jobs)
