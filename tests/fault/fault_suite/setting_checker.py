"""Checks that policies, lifecycle rules, quotas, rate limits and the audit log hold across faults and moves."""

import bisect
import collections
import math

from fault_suite.history import DESTRUCTIVE_FAULTS, EMPTY, OK

UNANSWERED_CODES = ("SlowDown", "InternalError")
RATE_WINDOW_SECONDS = 10
# Each new owner of a volume or a shard may start with a burst of 100 ms and one request.
MAX_RATE_FACTOR = 1.5


def check_policies(history):
    """A policy takes effect during its event, and ends during that of its successor."""
    policies = {(event["volume"], event["number"]): event for event in history.list_events("policy")}
    never = {"start": math.inf, "end": math.inf}
    for probe in history.list_events("policy_probe"):
        policy, successor = (policies.get((probe["volume"], probe["number"] + offset), never) for offset in (0, 1))
        if probe["code"] in (None, "NoSuchKey"):
            if probe["end"] < policy["start"] or successor["end"] < probe["start"]:
                yield f"policy: {probe} was granted outside the time from {policy} to {successor}"
        elif probe["code"] == "AccessDenied":
            if policy["end"] < probe["start"] and probe["end"] < successor["start"]:
                yield f"policy: {probe} was denied after {policy}"
        elif probe["code"] not in UNANSWERED_CODES:
            yield f"policy: undocumented answer: {probe}"


def check_expirations(history):
    """One client sends these requests, one at a time. An object expires only after its lifetime, and never returns."""
    writes, expired_values = {}, set()
    events = history.list_events("expiring_write") + history.list_events("expiring_read")
    for event in sorted(events, key=lambda event: event["start"]):
        if event["type"] == "expiring_write":
            writes[event["volume"], event["key"]] = event
            continue
        write = writes[event["volume"], event["key"]]
        if event["value"] == EMPTY:
            expired_values.add(write["value"])
            if event["end"] < write["start"] + write["lifetime"]:
                yield f"P1: {write} had expired at {event}"
        elif event["value"] != write["value"] or write["value"] in expired_values:
            yield f"P3: {event} has a replaced or an expired value; the latest is {write}"


def check_quotas(history):
    """What is certainly stored never exceeds a quota, and a refusal needs all that may be stored to exceed one."""
    allocations = history.list_events("allocation")
    stored = [allocation for allocation in allocations if "stored_time" in allocation]
    changes = [(allocation[field], sign * allocation["size"], allocation) for allocation in stored
               for field, sign in [("stored_time", 1), ("deleting_time", -1)]]
    used_bytes = collections.Counter()
    for _, size, allocation in sorted(changes, key=lambda change: change[:2]):
        for name, quota in allocation["quotas"].items():
            used_bytes[name] += size
            if size > 0 and used_bytes[name] > quota:
                yield f"quota: {name} has {used_bytes[name]} bytes after {allocation}"
    for refusal in history.list_events("quota_refusal"):
        overlapping = [allocation for allocation in allocations
                       if allocation["start"] < refusal["end"] and refusal["start"] < allocation["end"]]
        sizes = {name: sum(allocation["size"] for allocation in overlapping if name in allocation["quotas"])
                 for name in refusal["quotas"]}
        if all(sizes[name] + refusal["size"] <= quota for name, quota in refusal["quotas"].items()):
            yield f"quota: {refusal} was refused while at most {sizes} bytes were stored"
    yield from (f"P2: a put that was refused for a quota is visible: {event}"
                for event in history.list_events("refused_object") if event["value"] != EMPTY)


def check_rate_limits(history):
    for limit in history.list_events("rate_limit"):
        # The volume's only client sends one request at a time, so they end in this order too.
        served = sorted((operation for operation in history.operations if operation.volume == limit["volume"]
                         and operation.outcome == OK and limit["start"] < operation.start < limit["end"]),
                        key=lambda operation: operation.start)
        end_times = [operation.end for operation in served]
        count, start = max(((bisect.bisect(end_times, operation.start + RATE_WINDOW_SECONDS) - index, operation.start)
                            for index, operation in enumerate(served)), default=(0, 0))
        if count > MAX_RATE_FACTOR * limit["iops"] * RATE_WINDOW_SECONDS:
            yield f"limit: {count} requests were served in the {RATE_WINDOW_SECONDS} s from {start}, despite {limit}"


def check_audit_log(history):
    """An event can be on one host, so the loss of a disk excuses its absence. An erasure after a drain does not."""
    commands = {event["number"]: event for event in history.list_events("audited_command")}
    faults = history.list_events("fault")

    def list_fault_names(start, end):
        return {fault["name"] for fault in faults if fault["start"] < end and start < fault["end"]}

    for listing in history.list_events("audit_listing"):
        outcomes = dict(listing["outcomes"])
        description = f"the listing at {listing['start']}"
        if len(outcomes) != len(listing["outcomes"]) or not outcomes.keys() <= commands.keys():
            yield f"audit: {description} has an event twice, or one of no command: {listing['outcomes']}"
        for number, command in commands.items():
            outcome = outcomes.get(number)
            if outcome not in (None, "started"):
                if (outcome == "done") != command["is_done"]:
                    yield f"audit: {description} has the outcome {outcome} for {command}"
            elif (command["end"] < listing["start"] and listing["is_complete"] and not command["has_warning"]
                  and list_fault_names(command["start"], listing["end"]).isdisjoint(DESTRUCTIVE_FAULTS)):
                # During a fault, the outcome may reach no node, nor may the event of a command without an effect.
                if (outcome is None and command["is_done"]) or not list_fault_names(command["start"], command["end"]):
                    yield f"audit: {description} has {outcome or 'no event'} for {command}"
