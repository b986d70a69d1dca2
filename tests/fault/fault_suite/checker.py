"""Checks a History against P1 to P5. Each check yields one message per violation, which starts with the promise."""

import bisect
import collections
import itertools
import math
import operator
import zlib

from fault_suite.history import (CHAIN_KEY, CLAIM_PREFIX, CONFLICT, EMPTY, FAILED, FLEET, LOG_KEY, NAMES_KEY, OK,
                                 REFUSED, UNKNOWN, Operation)
from fault_suite.name_checker import check_names
from fault_suite.setting_checker import (check_audit_log, check_expirations, check_policies, check_quotas,
                                         check_rate_limits)
from fault_suite.snapshot_checker import check_clones, check_replaced_volumes, check_snapshots
from fault_suite.tenant_checker import check_suspensions, check_usage
from fault_suite.version_checker import check_versions

REFUSED_EXIT_STATUS = 3
Zone = collections.namedtuple("Zone", "low high first last")


def group_by(items, *attribute_names):
    groups = collections.defaultdict(list)
    get_key = operator.attrgetter(*attribute_names)
    for item in items:
        groups[get_key(item)].append(item)
    return groups


def compute_deadlines(operations):
    """Maps id(operation) to the last instant at which it can take effect.

    That is never for an unknown outcome, except that NBD fences it by the client's next acknowledged write (R11).
    """
    deadlines = {}
    for client_operations in group_by(operations, "volume", "client").values():
        fence_time = math.inf
        for operation in sorted(client_operations, key=operator.attrgetter("start"), reverse=True):
            deadlines[id(operation)] = fence_time if operation.outcome in (UNKNOWN, FAILED) else operation.end
            if operation.kind == "block" and operation.outcome == OK and not operation.is_read():
                fence_time = operation.end
    return deadlines


def check_visible_value(value, mutations, observer):
    if value not in mutations:
        yield f"P3: nobody wrote {value!r}, which is visible to {observer}"
    elif mutations[value].outcome in (REFUSED, CONFLICT):
        yield f"P2: the refused {mutations[value]} is visible to {observer}"


def check_fenced_writes(writes, reads):
    """A client's writes to one block take effect in the order sent, even across its connections (R11)."""
    overwrite_times = {}
    for client_writes in group_by(writes, "client").values():
        overwrite_time = math.inf
        for write in sorted(client_writes, key=operator.attrgetter("start"), reverse=True):
            overwrite_times[write.value] = overwrite_time
            overwrite_time = write.end if write.outcome == OK else overwrite_time
    yield from (f"P3: {read} has a value that its writer had replaced" for read in reads
                if overwrite_times.get(read.value, math.inf) < read.start)


def check_register(mutations, reads, deadlines):
    """The zone test of Gibbons and Korach, which decides linearizability when every written value is distinct.

    A value's zone spans from the earliest end to the latest start of its write and reads. If the end is the earlier,
    the register holds that value throughout, so no other value's zone can lie inside or, if also forward, overlap.
    """
    readers = group_by(reads, "value")
    forward_zones, backward_zones = [], []
    for value, value_reads in readers.items():
        yield from check_visible_value(value, mutations, value_reads[0])
    for value, write in mutations.items():
        value_reads = readers.get(value, [])
        if write.outcome != OK and not value_reads:
            continue
        yield from (f"P3: {read} ended before {write} started" for read in value_reads if read.end < write.start)
        first = min([write, *value_reads], key=lambda operation: deadlines[id(operation)])
        last = max([write, *value_reads], key=operator.attrgetter("start"))
        end = deadlines[id(first)]
        zones = forward_zones if end < last.start else backward_zones
        zones.append(Zone(min(end, last.start), max(end, last.start), first, last))
    forward_zones.sort(key=operator.attrgetter("low"))
    conflicts = [(outer, inner) for outer, inner in itertools.pairwise(forward_zones) if inner.low < outer.high]
    for inner in backward_zones:
        index = bisect.bisect_left(forward_zones, inner.low, key=operator.attrgetter("low"))
        if index > 0 and inner.high < forward_zones[index - 1].high:
            conflicts.append((forward_zones[index - 1], inner))
    for outer, inner in conflicts:
        yield f"P1/P3: {outer.last} has the value of {outer.first}, which {inner.first} had replaced"


def check_sequence(values, mutations, indexed_reads, deadlines):
    """Checks a key whose mutations took effect in the order of `values`. A read comes with the number that it saw."""
    for value, count in collections.Counter(values).items():
        yield from check_visible_value(value, mutations, "the final read")
        if count > 1:
            yield f"P3: {mutations.get(value)} took effect {count} times"
    indexes = {value: index for index, value in enumerate(values, 1)}
    yield from (f"P1: the acknowledged {mutation} is lost" for value, mutation in mutations.items()
                if mutation.outcome == OK and value not in indexes)
    # A read of n mutations is ordered between mutations n and n + 1.
    ranked = [(2 * indexes[value], mutation) for value, mutation in mutations.items() if value in indexes]
    ranked += [(2 * count + 1, read) for count, read in indexed_reads]
    by_deadline = collections.deque(sorted(ranked, key=lambda entry: deadlines[id(entry[1])]))
    highest = (0, None)
    for rank, operation in sorted(ranked, key=lambda entry: entry[1].start):
        while by_deadline and deadlines[id(by_deadline[0][1])] < operation.start:
            highest = max(highest, by_deadline.popleft(), key=operator.itemgetter(0))
        if rank < highest[0]:
            yield f"P3: {operation} is ordered before {highest[1]}, which had ended"


def check_log(mutations, reads, final_read, deadlines):
    checksums = list(itertools.accumulate(final_read.value, lambda crc, record: zlib.crc32(record.encode(), crc),
                                          initial=0))
    indexed_reads = []
    for read in reads:
        if read.action == "read":
            record_count, checksum = read.value
            if checksums[record_count:record_count + 1] == [checksum]:
                indexed_reads.append((record_count, read))
            else:
                yield f"P1/P3: {read} is no prefix of the final {len(final_read.value)} records"
    yield from check_sequence(final_read.value, mutations, indexed_reads, deadlines)


def check_chain(mutations, reads, final_read, deadlines):
    """Every value replaced the one that its swap expected, so the final value determines the whole order."""
    values = [final_read.value]
    while values[-1] in mutations and mutations[values[-1]].expected is not None and len(values) <= len(mutations):
        values.append(mutations[values[-1]].expected)
    values.reverse()
    indexes = {value: index for index, value in enumerate(values, 1)}
    yield from (f"P1/P3: the final value does not descend from {read}" for read in reads if read.value not in indexes)
    indexed_reads = [(indexes[read.value], read) for read in reads if read.value in indexes]
    yield from check_sequence(values, mutations, indexed_reads, deadlines)
    successors = {mutations[value].expected: mutations[value] for value in values if value in mutations}
    for swap in mutations.values():
        winner = successors.get(swap.expected)
        if swap.outcome == CONFLICT and (winner is None or swap.end < winner.start):
            yield f"P3: the condition of {swap} was true"


def check_key(operations, deadlines):
    volume, key = operations[0].volume, operations[0].key
    mutations = {operation.value: operation for operation in operations if not operation.is_read()}
    mutation_count = sum(not operation.is_read() for operation in operations)
    assert key == NAMES_KEY or len(mutations) == mutation_count, f"{key} repeats a value"
    reads = [operation for operation in operations if operation.is_read() and operation.outcome == OK]
    final_read = next((read for read in reads if read.action == "read_final"), None)
    if final_read is None:
        yield f"P1: key {key} of {volume} was not read back"
    elif key == LOG_KEY:
        yield from check_log(mutations, reads, final_read, deadlines)
    elif key == NAMES_KEY:
        yield from check_names(operations)
    elif key.startswith(CLAIM_PREFIX):
        absence = Operation("nobody", final_read.kind, volume, key, "write", EMPTY, -math.inf, -math.inf)
        yield from check_chain({EMPTY: absence, **mutations}, reads, final_read,
                               collections.ChainMap({id(absence): absence.end}, deadlines))
    elif key.startswith(CHAIN_KEY):
        yield from check_chain(mutations, reads, final_read, deadlines)
    else:
        yield from check_register(mutations, reads, deadlines)
        if final_read.kind == "block":
            yield from check_fenced_writes(mutations.values(), reads)


def check_scans(scans):
    """`volumes` maps each name to [generation, owner, authoritative nodes]; owner is None in the state unknown."""
    owners, generations = {}, {}
    by_end = collections.deque(sorted(scans, key=operator.itemgetter("end")))
    for scan in sorted(scans, key=operator.itemgetter("start")):
        while by_end[0]["end"] < scan["start"]:
            for name, (generation, _, _) in by_end.popleft()["volumes"].items():
                generations[name] = max(generation or 0, generations.get(name, 0))
        for name, (generation, owner, authoritative) in scan["volumes"].items():
            if len(authoritative) > 1:
                yield f"P4: the scan at {scan['start']} finds {name} authoritative on {authoritative}"
            if owner is not None and owners.setdefault((name, generation), owner) != owner:
                yield f"P4: generation {generation} of {name} has the owners {owners[name, generation]} and {owner}"
            if authoritative and generation < generations.get(name, 0):
                yield f"P4: generation {generation} of {name} is authoritative after a scan found {generations[name]}"


def has_failure(history, start, end):
    events = history.list_events("fault") + [scan for scan in history.list_events("scan") if scan.get("unreachable")]
    return any(event["start"] < end and start < event["end"] for event in events)


def list_scanned_detachments(scans):
    """Returns the intervals between scans that find one generation detached, since an attach starts a new one."""
    scans_by_generation = collections.defaultdict(list)
    for scan in scans:
        for name in scan.get("detached", []):
            scans_by_generation[name, scan["volumes"][name][0]].append(scan)
    events = [{"volume": name, "generation": generation, "start": min(scan["end"] for scan in group),
               "end": max(scan["start"] for scan in group)}
              for (name, generation), group in scans_by_generation.items()]
    return [event for event in events if event["start"] < event["end"]]


def check_detachments(history):
    """A detachment lasts until its `awaited_clients`, whose gateways do not retry, have no request in progress.

    An NFS gateway refuses a change by discarding it, so only its resend may get an answer. It can hold one whose
    outcome a failure has left unknown.
    """
    operations = group_by(history.operations, "volume")
    for event in history.list_events("detached") + list_scanned_detachments(history.list_events("scan")):
        for operation in operations[event["volume"]]:
            if operation.outcome in (OK, CONFLICT) and event["start"] < operation.start < operation.end < event["end"]:
                yield f"P5: {operation} was served during {event}"
            if operation.start < event["end"] < operation.end and operation.client in event.get("awaited_clients", []):
                is_nfs_change = operation.client.startswith("nfs") and not operation.is_read()
                may_end_late = operation.was_resent or has_failure(history, operation.start, event["end"])
                if not (is_nfs_change and may_end_late):
                    yield f"P5: {operation} was queued during {event}"


def check_attachments(history):
    """Each event is a time in which one client is certainly the exclusive holder."""
    operations = group_by(history.operations, "volume")
    for event in history.list_events("attachment"):
        yield from (f"P2: {write} was accepted during {event}" for write in operations[event["volume"]]
                    if write.outcome == OK and not write.is_read() and write.client != event["holder"]
                    and event["start"] < write.start < write.end < event["end"])


def check_unique_volumes(operations):
    """The creators of one NAME/SIZE each run at the same time, and before any deletion of NAME."""
    acknowledged = [operation.value for operation in operations if operation.outcome == OK and not operation.is_read()]
    for values in [acknowledged, *(operation.value for operation in operations if operation.is_read())]:
        counts = collections.Counter(value.partition("/")[0] for value in values if value)
        yield from (f"P4: {count} volumes have the name {name}" for name, count in counts.items() if count > 1)


def check_stale_verbs(events):
    """Any answer of the node must be a refusal. A failure without the node's generation means no response."""
    for event in events:
        has_answer = event.get("answer", {}).get("generation") is not None
        if event["status"] == 0 or (has_answer and event["status"] != REFUSED_EXIT_STATUS):
            yield f"P2: not refused: {event}"


def check_history(history):
    """Returns the list of violations."""
    violations = [f"P3: undocumented answer: {operation}" for operation in history.operations
                  if operation.outcome == FAILED]
    deadlines = compute_deadlines(history.operations)
    for operations in group_by(history.operations, "volume", "key").values():
        violations += check_key(operations, deadlines)
    violations += check_scans(history.list_events("scan"))
    violations += check_detachments(history)
    violations += check_attachments(history)
    violations += check_snapshots(history, deadlines)
    violations += check_clones(history)
    violations += check_versions(history)
    violations += check_usage(history)
    violations += check_suspensions(history)
    violations += check_replaced_volumes(history)
    violations += check_policies(history)
    violations += check_expirations(history)
    violations += check_quotas(history)
    violations += check_rate_limits(history)
    violations += check_audit_log(history)
    violations += check_unique_volumes([operation for operation in history.operations if operation.kind == FLEET])
    violations += check_stale_verbs(history.list_events("stale_verb"))
    violations += [f"P2: an S3 key is accepted after its end: {event}" for event in history.events
                   if event["type"] in ("revoked_key", "retired_key") and event["outcome"] == OK]
    violations += [f"CSI: a wrong answer: {event}" for event in history.list_events("csi_answer")
                   if event["answer"] != event["expected"]]
    violations += [f"P1: the copies are not equal: {event}" for event in history.list_events("verify")
                   if event["status"] != 0]
    return violations
