"""Checks the events of metered_tenant.py against the promises of docs/runbooks/tenants.md."""

import bisect
import itertools

from fault_suite.clients import get_size
from fault_suite.history import OK, REFUSED

SUSPENSION_ERRORS = ("EPERM", "AccountProblem")


def list_tenant_operations(history, events):
    names = {name for event in events for name in event["volumes"]}
    return sorted((operation for operation in history.operations if operation.volume in names),
                  key=lambda operation: operation.start)


def check_usage(history):
    """No report includes a write twice, or a refused one. One with `is_exact` omits none since the previous report."""
    reports = history.list_events("usage")
    writes = [operation for operation in list_tenant_operations(history, reports)
              if not operation.is_read() and operation.outcome != REFUSED]
    byte_counts = list(itertools.accumulate((get_size(write.key) for write in writes), initial=0))

    def count_sent_bytes(report):
        return byte_counts[bisect.bisect(writes, report["end"], key=lambda write: write.start)]

    yield from (f"usage: the clients had sent only {count_sent_bytes(report)} bytes at {report}" for report in reports
                if report["received_bytes"] > count_sent_bytes(report))
    for previous, report in itertools.pairwise(reports):
        sent_bytes = count_sent_bytes(report) - count_sent_bytes(previous)
        if report.get("is_exact") and report["received_bytes"] - previous["received_bytes"] != sent_bytes:
            yield f"usage: the clients sent {sent_bytes} bytes between {previous} and {report}"


def check_suspensions(history):
    events = history.list_events("suspension")
    for operation in list_tenant_operations(history, events):
        overlapping = [event for event in events if event["start"] < operation.end and operation.start < event["end"]]
        if not overlapping and any(name in operation.detail for name in SUSPENSION_ERRORS):
            yield f"suspension: {operation} was refused although its tenant was resumed"
        yield from (f"suspension: {operation} was served during {event}" for event in overlapping
                    if operation.outcome == OK
                    and event["suspended_time"] < operation.start < operation.end < event["resuming_time"])
