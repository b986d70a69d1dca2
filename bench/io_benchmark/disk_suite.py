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
# The first write of the file. A thinly provisioned disk is slower on unwritten blocks, such as a growing store uses.
NEW_FILE_JOB = "disk_write_1m_new_file"


def run_jobs(context: Context) -> Iterator[tuple[str, Figures]]:
    target = ["--name=disk", "--direct=1", f"--size={context.data_size}", f"--directory={context.cluster.root}"]
    new_file_load = run_fio([*target, *JOBS["disk_write_1m_depth_8"].split()])
    for name in context.job_names:
        if name == NEW_FILE_JOB:
            yield name, new_file_load.figures
        else:
            yield name, run_fio([*target, *JOBS[name].split(), *format_duration_arguments(context.duration)]).figures


SUITE = Suite([*JOBS, NEW_FILE_JOB], run_jobs)
