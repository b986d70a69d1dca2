"""The record of a run. All times are from one machine's monotonic clock."""

import dataclasses
import json

OK, REFUSED, UNKNOWN, CONFLICT, FAILED = "ok", "refused", "unknown", "conflict", "failed"
EMPTY = ""  # The value of a trimmed range, a truncated file or a deleted object.
LOG_KEY, NAMES_KEY = "log", "names"
CHAIN_KEY = "chain"  # Also the prefix of other keys whose mutations are swaps.
CLAIM_PREFIX = "claim-"  # Of keys that start EMPTY, and whose mutations are swaps that expect EMPTY.
DESTRUCTIVE_FAULTS = ("old_disk", "empty_disk", "retire", "retire_frozen")  # Each destroys one node's data.
DEVICE_CLIENT = "device"  # It uses a kernel device of `fhv map`.
FLEET = "fleet"  # The kind and the volume of the operations that create, delete and list volumes.


@dataclasses.dataclass(slots=True)
class Operation:
    """One request and its answer.

    `action` is read, write, append, swap (a put on the condition that the value is `expected`), or read_final.
    No two mutations of one key have the same `value`. A read of LOG_KEY has the value [record_count, CRC-32], and its
    read_final the list of records. name_checker.py describes NAMES_KEY.
    FAILED is an answer that the documentation does not allow.
    """

    client: str
    kind: str
    volume: str
    key: str
    action: str
    value: object = None
    start: float = 0.0
    end: float = 0.0
    outcome: str = OK
    expected: str | None = None
    detail: str = ""
    was_resent: bool = False  # The answer came on a later connection than the request.

    def is_read(self):
        return self.action in ("read", "read_final")


@dataclasses.dataclass
class History:
    """`events` are dictionaries with `type`, `start` and `end`: scan, detached, fault, verify and others."""

    operations: list = dataclasses.field(default_factory=list)
    events: list = dataclasses.field(default_factory=list)

    def add_event(self, event_type, start, end, **fields):
        self.events.append({"type": event_type, "start": start, "end": end, **fields})

    def list_events(self, event_type):
        return [event for event in self.events if event["type"] == event_type]

    def save(self, path):
        with open(path, "w") as output:
            for entry in [*self.events, *map(dataclasses.asdict, self.operations)]:
                print(json.dumps(entry), file=output)

    @classmethod
    def load(cls, path):
        with open(path) as lines:
            entries = [json.loads(line) for line in lines]
        return cls([Operation(**entry) for entry in entries if "type" not in entry],
                   [entry for entry in entries if "type" in entry])
