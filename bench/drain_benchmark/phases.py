"""Where the time of a drain goes, from the lines that the nodes log when they gain a role."""

import collections
import dataclasses
import datetime
import itertools
import math
import re
import statistics
from collections.abc import Iterable
from pathlib import Path

from drain_benchmark.cluster import Document
from drain_benchmark.report import summarize_values

STEPS = ("subscription", "queue", "transfer", "comparison", "sync", "admission", "handoff")
# While a host has moves in several steps, its time counts for the first of these.
STEP_PRECEDENCE = ("transfer", "comparison", "sync", "handoff", "subscription", "admission", "queue")
MOVE_PATTERN = re.compile(r"(\S+) info volume '.*': moved (\d+) bytes from \S+ for drain: "
                          + ", ".join(rf"{step} (\d+) us" for step in STEPS))
WITNESS_PATTERN = re.compile(r"(\S+) info volume '.*': generation \d+ \(witness_change\): .*, witness (\S+), ")
TAIL_FRACTION = 0.9
MAX_LISTED_HOST_COUNT = 5


@dataclasses.dataclass(frozen=True)
class RoleChange:
    end_time: float  # In Unix seconds.
    byte_count: int
    step_seconds: list[float]  # In the order of STEPS. Empty for a witness's role.

    def get_start_time(self) -> float:
        return self.end_time - sum(self.step_seconds)

    def get_step_intervals(self) -> dict[str, tuple[float, float]]:
        """A step that was repeated appears as one interval."""
        times = itertools.accumulate(self.step_seconds, initial=self.get_start_time())
        return dict(zip(STEPS, itertools.pairwise(times)))


def read_role_changes(log_path: Path) -> list[RoleChange]:
    """Returns the drains' moves to the node whose log is NAME.log, and the witness roles that it gained alone."""
    changes = []
    with log_path.open(errors="replace") as log:
        for line in log:
            if match := MOVE_PATTERN.match(line):
                changes.append(RoleChange(datetime.datetime.fromisoformat(match[1]).timestamp(), int(match[2]),
                                          [int(value) / 1e6 for value in match.groups()[2:]]))
            elif (match := WITNESS_PATTERN.match(line)) and match[2] == log_path.stem:
                changes.append(RoleChange(datetime.datetime.fromisoformat(match[1]).timestamp(), 0, []))
    return changes


def get_percentile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(fraction * len(ordered)) - 1]


def divide_host_time(changes: list[RoleChange], start_time: float, end_time: float) -> dict[str, float]:
    """Returns the seconds of the interval by what the host's moves did. A host without a running move waits for the
    planner if it gains another role later, and has finished otherwise."""
    events = sorted((time, step, increment) for change in changes
                    for step, interval in change.get_step_intervals().items()
                    for time, increment in zip(interval, (1, -1)))
    finish_time = max(change.end_time for change in changes)
    counts: collections.Counter[str] = collections.Counter()
    seconds = dict.fromkeys((*STEP_PRECEDENCE, "planner", "finished"), 0.0)
    previous_time = start_time
    for time, step, increment in [*events, (finish_time, "", 0)]:
        time = min(max(time, previous_time), end_time)
        seconds[next((name for name in STEP_PRECEDENCE if counts[name] > 0), "planner")] += time - previous_time
        counts[step] += increment
        previous_time = time
    seconds["finished"] = end_time - previous_time
    return seconds


def list_phase_ends(changes: list[RoleChange]) -> dict[str, float | None]:
    moves = [change for change in changes if change.step_seconds]
    return {"first_move_started": min((move.get_start_time() for move in moves), default=None),
            "last_move_started": max((move.get_start_time() for move in moves), default=None),
            "last_byte_received": max((move.get_step_intervals()["transfer"][1] for move in moves), default=None),
            "last_handoff": max((move.end_time for move in moves), default=None),
            "last_witness_role": max((change.end_time for change in changes if not change.step_seconds), default=None),
            "finished": max(change.end_time for change in changes)}


def explain_last_hosts(changes_by_host: dict[str, list[RoleChange]], start_time: float) -> list[Document]:
    """Divides each late host's lag behind a typical one into more bytes, a lower rate, and other steps or waits."""
    rows = []
    for host, changes in changes_by_host.items():
        finish_time = max(change.end_time for change in changes)
        rows.append((finish_time - start_time, host, sum(change.byte_count for change in changes),
                     divide_host_time(changes, start_time, finish_time)))
    typical_bytes = statistics.median(row[2] for row in rows)
    typical = {name: statistics.median(row[3][name] for row in rows) for name in rows[0][3]}
    explanations = []
    for finish_seconds, host, byte_count, seconds in sorted(rows, reverse=True)[:MAX_LISTED_HOST_COUNT]:
        lags = {name: value - typical[name] for name, value in seconds.items()}
        lags["more_bytes"] = typical["transfer"] * (byte_count / typical_bytes - 1) if typical_bytes else 0
        lags["lower_rate"] = lags.pop("transfer") - lags["more_bytes"]
        explanations.append({"host": host, "seconds": round(finish_seconds, 2), "bytes": byte_count,
                             "lag_seconds": {name: round(lag, 2) for name, lag in lags.items()
                                             if abs(lag) >= finish_seconds / 100}})
    return explanations


def summarize_phases(all_changes: dict[str, list[RoleChange]], start_time: float, end_time: float) -> Document:
    """`all_changes` is by the receiving host, and may include other drains. The result's times are seconds from
    `start_time`. Returns an empty document if no node has logged a move, as none before 0.5.0 does."""
    changes_by_host = {host: selected for host, changes in all_changes.items()
                       if (selected := [change for change in changes if start_time <= change.end_time <= end_time])}
    moves = [change for changes in changes_by_host.values() for change in changes if change.step_seconds]
    if not moves:
        return {}
    phase_ends = [list_phase_ends(changes) for changes in changes_by_host.values()]
    phases = {name: {label: round(get_percentile(times, fraction) - start_time, 2)
                     for label, fraction in (("p50", 0.5), ("p90", TAIL_FRACTION), ("last", 1))}
              for name in phase_ends[0] if (times := [time for ends in phase_ends if (time := ends[name])])}
    tail_seconds = phases["finished"]["p90"]
    divisions = [divide_host_time(changes, start_time, start_time + tail_seconds)
                 for changes in changes_by_host.values()]
    return {"host_count": len(changes_by_host), "move_count": len(moves),
            "witness_role_count": sum(map(len, changes_by_host.values())) - len(moves),
            "moved_bytes": sum(move.byte_count for move in moves),
            "phase_end_seconds": phases,
            "confirmation_seconds": round(end_time - start_time - phases["finished"]["last"], 2),
            "move_ms": {"whole": summarize_values([1000 * sum(move.step_seconds) for move in moves]),
                        **{step: summarize_values([1000 * move.step_seconds[index] for move in moves])
                           for index, step in enumerate(STEPS)}},
            "time_shares_until_p90": {name: round(statistics.mean(row[name] for row in divisions) / tail_seconds, 3)
                                      for name in divisions[0]},
            "last_hosts": explain_last_hosts(changes_by_host, start_time)}
