"""The load of `--policies`. Policy N of a bucket grants anonymous reads to requests whose Referer is N."""

import contextlib
import http.client
import json
import random
import time

from fault_suite.clients import BucketClient
from fault_suite.workload import RECOVERY_TIMEOUT_SECONDS, RETRY_TIMEOUTS
from harness import wait_until

MAX_POLICY_SECONDS = 2


class PolicyLoad:
    def __init__(self, workload, name):
        self.workload, self.name = workload, name
        self.client = workload.add_bucket_client(BucketClient, "policies", name)
        self.number = 0  # Of the latest policy that was sent.

    def try_put(self):
        statement = {"Effect": "Allow", "Principal": "*", "Action": ["s3:GetObject", "s3:ListBucket"],
                     "Resource": [f"arn:aws:s3:::{self.name}", f"arn:aws:s3:::{self.name}/*"],
                     "Condition": {"StringEquals": {"aws:Referer": str(self.number)}}}
        with self.client.request_lock, contextlib.suppress(*self.client.error_types):
            return self.client.s3_client.put_bucket_policy(Bucket=self.name,
                                                           Policy=json.dumps({"Statement": statement}))

    def run_changes(self):
        generator = random.Random(f"{self.workload.seed}/{self.name}/policies")
        while not self.workload.stop_requested.wait(generator.uniform(0, MAX_POLICY_SECONDS)):
            start = time.monotonic()
            self.number += 1
            wait_until(self.try_put, f"policy {self.number} of {self.name}", RECOVERY_TIMEOUT_SECONDS)
            self.workload.history.add_event("policy", start, time.monotonic(), volume=self.name, number=self.number)

    def run_probes(self, retry_timeout):
        """The keys are the tenants', so they lie in every range, and many are in the gateway's cache."""
        generator = random.Random(f"{self.workload.seed}/{self.name}/probes/{retry_timeout}")
        endpoint = self.workload.get_endpoint("bucket", retry_timeout)
        while not self.workload.stop_requested.wait(generator.uniform(0, 4 * self.workload.interval)):
            start, number = time.monotonic(), self.number - generator.choice([0, 0, 1, 1, 2])
            key = self.workload.choose_key(generator)
            with contextlib.suppress(OSError, http.client.HTTPException):
                response = endpoint.send_raw("GET", f"/{self.name}/{key}", {"Referer": str(number)})
                self.workload.history.add_event("policy_probe", start, time.monotonic(), volume=self.name, key=key,
                                                number=number, code=response.error_code)


def start_policy_loads(workload):
    for name in workload.active_names:
        if workload.clients[name][0].kind == "bucket":
            load = PolicyLoad(workload, name)
            workload.start_thread(load.run_changes)
            for retry_timeout in RETRY_TIMEOUTS:
                workload.start_thread(load.run_probes, retry_timeout)
