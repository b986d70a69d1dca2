"""Checks what the reads of single keys cannot show: a snapshot is one instant's state, and so is each copy of it."""

import bisect
import collections
import itertools

from fault_suite.history import OK


class KeyWrites:
    """The writes to one key."""

    def __init__(self, writes):
        self.by_value = {write.value: write for write in writes}
        acknowledged = sorted((write for write in writes if write.outcome == OK), key=lambda write: write.start)
        self.starts = [write.start for write in acknowledged]
        self.earliest_ending = list(itertools.accumulate(
            reversed(acknowledged), lambda left, right: min(left, right, key=lambda write: write.end)))[::-1]

    def find_first_successor(self, time):
        """Returns the write that was acknowledged first among those that started after `time`, or None."""
        index = bisect.bisect_right(self.starts, time)
        return self.earliest_ending[index] if index < len(self.starts) else None


def check_snapshots(history, deadlines):
    """A snapshot that has a write also has each write that was acknowledged before that one started."""
    writes = collections.defaultdict(list)
    for operation in history.operations:
        if operation.action == "write":
            writes[operation.volume, operation.key].append(operation)
    keys = {key: KeyWrites(key_writes) for key, key_writes in writes.items()}
    first_values = {}
    for event in history.list_events("snapshot"):
        if first_values.setdefault(event["path"], event["values"]) != event["values"]:
            yield f"P3: the content of snapshot {event['path']} has changed"
        # The check of each key reports a value that nobody wrote.
        visible = [write for key, value in event["values"].items() if (event["volume"], key) in keys
                   if (write := keys[event["volume"], key].by_value.get(value))]
        latest = max(visible, key=lambda write: write.start, default=None)
        for write in visible:
            missing = keys[write.volume, write.key].find_first_successor(deadlines[id(write)])
            if missing and missing.end < latest.start:
                yield f"P3: snapshot {event['path']} has {latest}, but not the earlier {missing}"


def check_clones(history):
    """Each key that a clone serves has the value of its snapshot, or of the clone's own acknowledged write."""
    snapshots = {event["path"]: event["values"] for event in history.list_events("snapshot")}
    for event in history.list_events("clone"):
        expected = {**snapshots[event["source"]], **event["overwrites"]}
        if differences := {key: value for key, value in event["values"].items() if value != expected[key]}:
            yield f"P1/P3: at {event['start']}, clone {event['volume']} of {event['source']} has {differences}"


def check_replaced_volumes(history):
    for event in history.list_events("restore") + history.list_events("import"):
        if len(event["values"]) != 1 or event["values"][0] not in event["possible_values"]:
            yield f"P3: a restored or imported volume has other content than one possible snapshot: {event}"
