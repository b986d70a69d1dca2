"""The load of `--audit-log`: commands that each have their own number, and listings of their events."""

import itertools
import json
import random
import time

from fault_suite.workload import COMMAND_TIMEOUT_SECONDS, create_volumes

FIRST_NUMBER = 100000
MISSING_EVENT_WARNING = "the audit log lacks"


class AuditedCommands:
    def __init__(self, workload):
        self.workload, self.name = workload, f"audited{workload.seed}"
        create_volumes(workload.cluster, [{"name": self.name, "kind": "block"}])
        workload.transient_names.add(self.name)

    def run_command(self, number):
        start = time.monotonic()
        result = self.workload.cluster.run("volume", "limit", self.name, "--iops", number, expected_status=None,
                                           timeout=COMMAND_TIMEOUT_SECONDS)
        self.workload.history.add_event("audited_command", start, time.monotonic(), number=number,
                                        is_done=result.returncode == 0,
                                        has_warning=MISSING_EVENT_WARNING in result.stderr)

    def record_listing(self):
        start = time.monotonic()
        result = self.workload.cluster.run("audit", self.name, "--limit", 1000, "--json", expected_status=None)
        if "events" in (document := json.loads(result.stdout)):
            self.workload.history.add_event(
                "audit_listing", start, time.monotonic(), is_complete=not document["unreachable"],
                outcomes=[[int(event["arguments"][-1]), event["outcome"]] for event in document["events"]
                          if event["action"] == "volume limit"])

    def run_commands(self):
        generator = random.Random(f"{self.workload.seed}/audit")
        for number in itertools.count(FIRST_NUMBER):
            self.run_command(number)
            self.record_listing()
            if self.workload.stop_requested.wait(generator.uniform(0, 4)):
                return
