"""Loads a bucket through the S3 gateway with wrk and s3_load.lua."""

import json
import os
import random
import subprocess
from collections.abc import Sequence
from pathlib import Path

import boto3  # type: ignore[import]

from drain_benchmark.cluster import BenchmarkError, LocalCluster
from drain_benchmark.options import ClusterOptions
from io_benchmark.suite import Load, start_gateway

MAX_THREAD_COUNT = 8
SAMPLE_COUNT = 200
MAX_VISIT_SECONDS = 4 * 3600
POOL_SIZE = 64 << 20  # Bodies are slices of this much random data, far more than a compressor's window.


def start_s3_gateway(cluster: LocalCluster[ClusterOptions]) -> str:
    """Returns the gateway's URL."""
    return f"http://127.0.0.1:{start_gateway(cluster, 's3')}"


class Bucket:
    """A new bucket whose objects 0 to object_count - 1 exist, each of `object_size` bytes."""

    def __init__(self, cluster: LocalCluster[ClusterOptions], url: str, name: str, object_size: int,
                 creation_arguments: Sequence[object] = ("--owner", "n0", "--mirror", "n1")) -> None:
        self.url, self.name, self.object_size = url, name, object_size
        self.object_count = 0
        cluster.run_command("volume", "create", name, "--kind", "bucket", *creation_arguments)
        self.key = cluster.run_command("key", "create", "--volume", name)
        self.client = boto3.Session(self.key["access_key"], self.key["secret_key"], region_name="us-east-1").client(
            "s3", endpoint_url=url)
        self.pool = os.urandom(POOL_SIZE)
        self.pool_file = cluster.root / f"{name}.pool"
        self.pool_file.write_bytes(self.pool)

    def start_load(self, operation: str, connection_count: int, seconds: float,
                   indexes: range | None = None) -> subprocess.Popen[str]:
        """SIGINT ends the load early. `indexes` is for the operations that end by themselves."""
        limits = (self.object_count, self.object_count) if indexes is None else (indexes.start, indexes.stop)
        thread_count = min(connection_count, MAX_THREAD_COUNT)
        arguments = ["wrk", "--threads", thread_count, "--connections", connection_count, "--timeout", 60,
                     "--duration", max(round(seconds), 1), "--script", Path(__file__).with_suffix(".lua"), self.url,
                     "--", operation, self.name, self.key["access_key"], self.key["secret_key"], self.pool_file,
                     self.object_size, thread_count, *limits]
        return subprocess.Popen([str(argument) for argument in arguments], stdout=subprocess.PIPE, text=True)

    def finish_load(self, process: subprocess.Popen[str], operation: str, connection_count: int) -> Load:
        output = process.communicate()[0]
        report = json.loads(output.splitlines()[-1]) if process.returncode == 0 else None
        if report is None or report["error_count"] > 0:
            raise BenchmarkError(f"wrk {operation} on bucket {self.name} failed:\n{output}")
        count = report["request_count"]
        if operation == "get" and report["received_bytes"] < count * self.object_size:
            raise BenchmarkError(f"{count} gets of {self.object_size} bytes returned {report['received_bytes']} bytes")
        if operation == "put":  # The last request of each connection may not have been sent in full.
            self.object_count = max(self.object_count, report["next_index"] - 4 * connection_count)
        rate = count / report["seconds"]
        return Load(count, count * self.object_size if operation == "put" else 0, {
            "iops": rate, "mib_per_second": 0 if operation == "list" else rate * self.object_size / 2**20,
            **{name: value for name, value in report.items() if name.endswith("_us")}})

    def run_load(self, operation: str, connection_count: int, seconds: float) -> Load:
        return self.finish_load(self.start_load(operation, connection_count, seconds), operation, connection_count)

    def visit_objects(self, operation: str, indexes: range, connection_count: int) -> None:
        process = self.start_load(operation, connection_count, MAX_VISIT_SECONDS, indexes)
        assert process.stdout is not None
        reports = (line for line in process.stdout if line.startswith("thread: "))
        try:
            for _ in range(min(connection_count, MAX_THREAD_COUNT)):
                if (line := next(reports, "it has exited")) != "thread: finished\n":
                    raise BenchmarkError(f"wrk {operation} on bucket {self.name} failed: {line}")
        finally:
            process.kill()
            process.communicate()

    def put_objects(self, object_count: int, connection_count: int) -> None:
        """Unlike fill, it stores no object beyond the first `object_count`."""
        self.visit_objects("load", range(self.object_count, object_count), connection_count)
        self.object_count = object_count

    def verify_objects(self, connection_count: int) -> None:
        self.visit_objects("verify", range(self.object_count), connection_count)

    def fill(self, object_count: int, connection_count: int) -> None:
        """Puts objects until there are at least `object_count`."""
        seconds = 1.0
        while self.object_count < object_count:
            rate = self.run_load("put", connection_count, seconds).figures["iops"]
            seconds = min((object_count - self.object_count) / rate, 30)

    def verify_sample(self) -> None:
        for index in random.sample(range(self.object_count), min(SAMPLE_COUNT, self.object_count)):
            key = f"{index * 40507 % 65536 * 65536 + index * 30011 % 65521:08x}-{index}"
            offset = index * 4099 % (POOL_SIZE - self.object_size)
            body = self.client.get_object(Bucket=self.name, Key=key)["Body"].read()
            if body != self.pool[offset:offset + self.object_size]:
                raise BenchmarkError(f"object {key} of bucket {self.name} differs from what was put")
