"""One bucket through the S3 gateway, under wrk. Every request is signed, and every put has a new key."""

import dataclasses
import functools
from collections.abc import Iterator

from io_benchmark.s3_load import Bucket, start_s3_gateway
from io_benchmark.suite import Context, Figures, Suite, measure_servers

CACHED_SIZE = 64 << 20  # The working set of the cached gets, and the least of the other reads.
WARM_UP_PASS_COUNT = 4  # Random gets miss e^-4 of the objects.


@dataclasses.dataclass(frozen=True)
class Job:
    operation: str
    object_size: int
    connection_count: int = 64


JOBS = {
    "s3_get_4k_cached": Job("get", 4 << 10),
    "s3_list_1000": Job("list", 4 << 10, 1),
    "s3_put_4k_depth_1": Job("put", 4 << 10, 1),
    "s3_put_4k": Job("put", 4 << 10),
    "s3_put_1m": Job("put", 1 << 20),
    "s3_get_1m": Job("get", 1 << 20),
}


def run_jobs(context: Context) -> Iterator[tuple[str, Figures]]:
    url = start_s3_gateway(context.cluster)
    buckets = {size: Bucket(context.cluster, url, f"objects-{size}", size)
               for size in {JOBS[name].object_size for name in context.job_names}}
    for name in context.job_names:
        job = JOBS[name]
        bucket = buckets[job.object_size]
        if job.operation != "put":
            bucket.fill(min(CACHED_SIZE, context.data_size) // job.object_size, job.connection_count)
        remaining_count = WARM_UP_PASS_COUNT * bucket.object_count if name.endswith("_cached") else 0
        while remaining_count > 0:
            remaining_count -= bucket.run_load("get", job.connection_count, 1).operation_count
        run_load = functools.partial(bucket.run_load, job.operation, job.connection_count, context.duration)
        yield name, measure_servers(context.cluster, run_load)
    for bucket in buckets.values():
        bucket.verify_sample()
    context.cluster.run_command("verify")


SUITE = Suite(list(JOBS), run_jobs)
