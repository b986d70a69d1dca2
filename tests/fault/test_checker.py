"""The checker accepts legal histories and rejects each kind of violation."""

import dataclasses
import itertools
import math
import random
import zlib

import pytest

from fault_suite.checker import check_history
from fault_suite.history import CHAIN_KEY, CONFLICT, FAILED, LOG_KEY, OK, REFUSED, UNKNOWN, History, Operation


def make(action, value, start, end, outcome=OK, key="0", kind="file", expected=None):
    return Operation("c0", kind, "volume", key, action, value, start, end, outcome, expected)


def make_append(value, start, end, outcome=OK):
    return make("append", value, start, end, outcome, LOG_KEY)


def make_log_read(records, start, end):
    return make("read", [len(records), zlib.crc32("".join(records).encode())], start, end, key=LOG_KEY)


def make_swap(expected, value, start, end, outcome=OK):
    return make("swap", value, start, end, outcome, CHAIN_KEY, expected=expected)


def make_final(value, key="0"):
    return make("read_final", value, 100, 101, key=key)


def make_scan(start, generation, owner, authoritative):
    return {"type": "scan", "start": start, "end": start + 1, "volumes": {"volume": [generation, owner, authoritative]}}


def make_stale_verb(status, generation):
    return {"type": "stale_verb", "start": 0, "end": 1, "status": status, "answer": {"generation": generation}}


FIRST = make("write", "a", 0, 1)
CHAIN_START = make("write", "a", 0, 1, key=CHAIN_KEY)
LATE_WRITE = [FIRST, make("write", "b", 2, 3, UNKNOWN), make("write", "c", 4, 5), make_final("b")]
# Maps each name to the promise that it breaks, or None, and to its operations and events.
CASES = {
    "overlapping writes": (None, [FIRST, make("write", "b", 2, 5), make("write", "c", 3, 4), make_final("b")]),
    "unknown write without effect": (None, [FIRST, make("write", "b", 2, 3, UNKNOWN), make_final("a")]),
    "unknown file write takes effect late": (None, LATE_WRITE),
    "unknown block write outlives its connection":
        ("P3", [dataclasses.replace(operation, kind="block") for operation in LATE_WRITE]),
    "lost write": ("P1", [FIRST, make("write", "b", 2, 3), make_final("a")]),
    "stale read": ("P3", [FIRST, make("write", "b", 2, 3), make("read", "a", 4, 5), make_final("b")]),
    "value flips back": ("P3", [FIRST, make("write", "b", 2, 3, UNKNOWN), make("read", "b", 4, 5), make_final("a")]),
    "read before its write": ("P3", [FIRST, make("read", "b", 2, 3), make("write", "b", 4, 5), make_final("b")]),
    "refused write is visible": ("P2", [FIRST, make("write", "b", 2, 3, REFUSED), make_final("b")]),
    "corrupt data": ("P3", [FIRST, make_final("corrupt")]),
    "no final read": ("P1", [FIRST]),
    "undocumented error": ("P3", [FIRST, make("read", None, 2, 3, FAILED), make_final("a")]),
    "appends": (None, [make_append("a", 0, 3), make_append("b", 1, 2), make_log_read(["b"], 1, 4),
                       make_append("c", 5, 6, UNKNOWN), make_final(["b", "a"], LOG_KEY)]),
    "append runs twice": ("2 times", [make_append("a", 0, 1), make_final(["a", "a"], LOG_KEY)]),
    "append is lost": ("P1", [make_append("a", 0, 1), make_append("b", 2, 3), make_final(["b"], LOG_KEY)]),
    "appends are reordered": ("P3", [make_append("a", 0, 1), make_append("b", 2, 3), make_final(["b", "a"], LOG_KEY)]),
    "refused append is visible": ("P2", [make_append("a", 0, 1, REFUSED), make_final(["a"], LOG_KEY)]),
    "stale log read": ("P3", [make_append("a", 0, 1), make_log_read([], 2, 3), make_final(["a"], LOG_KEY)]),
    "log is rolled back": ("P3", [make_append("a", 0, 1, UNKNOWN), make_log_read(["a"], 2, 3),
                                  make_final([], LOG_KEY)]),
    "swaps": (None, [CHAIN_START, make_swap("a", "b", 2, 4), make_swap("a", "c", 3, 5, CONFLICT),
                     make_final("b", CHAIN_KEY)]),
    "two swaps win": ("P1", [CHAIN_START, make_swap("a", "b", 2, 4), make_swap("a", "c", 3, 5),
                             make_final("c", CHAIN_KEY)]),
    "swap conflicts with itself":
        ("P2", [CHAIN_START, make_swap("a", "b", 2, 3, CONFLICT), make_final("b", CHAIN_KEY)]),
    "swap conflicts with nothing":
        ("P3", [CHAIN_START, make_swap("a", "b", 2, 3, CONFLICT), make_final("a", CHAIN_KEY)]),
    "scans": (None, [make_scan(0, 1, "n0", ["n0"]), make_scan(2, 1, None, []), make_scan(4, 2, "n1", ["n1"])]),
    "two authoritative copies": ("P4", [make_scan(0, 2, "n0", ["n0", "n1"])]),
    "forked generation": ("P4", [make_scan(0, 2, "n0", ["n0"]), make_scan(2, 2, "n1", ["n1"])]),
    "revived generation": ("P4", [make_scan(0, 2, "n1", ["n1"]), make_scan(2, 1, "n0", ["n0"])]),
    "served while detached": ("P5", [FIRST, make_final("a"), {"type": "detached", "start": -1, "end": 2,
                                                              "volume": "volume"}]),
    "stale verb is accepted": ("P2", [{"type": "stale_verb", "start": 0, "end": 1, "status": 0}]),
    "stale verb is refused": (None, [make_stale_verb(3, 7)]),
    "stale verb reaches no node": (None, [make_stale_verb(1, None)]),
    "stale verb has an unknown outcome at its node": ("P2", [make_stale_verb(1, 7)]),
    "copies differ": ("P1", [{"type": "verify", "start": 0, "end": 1, "status": 1}]),
}


@pytest.mark.parametrize("name", CASES)
def test_saved_history(name, tmp_path):
    expected_text, entries = CASES[name]
    History([entry for entry in entries if isinstance(entry, Operation)],
            [entry for entry in entries if isinstance(entry, dict)]).save(tmp_path / "history.jsonl")
    violations = check_history(History.load(tmp_path / "history.jsonl"))
    assert any(expected_text in violation for violation in violations) if expected_text else not violations, violations


def has_linearization(operations):
    """Tries every order. An unknown write that never takes effect is one that comes last."""
    def is_legal(order):
        value = None
        for index, operation in enumerate(order):
            if operation.is_read() and operation.value != value:
                return False
            if any((math.inf if later.outcome == UNKNOWN else later.end) < operation.start for later in order[index:]):
                return False
            value = operation.value
        return True

    return any(map(is_legal, itertools.permutations(operations)))


def test_register_check_agrees_with_an_exhaustive_search():
    generator = random.Random(1)
    results = []
    for _ in range(1000):
        intervals = [(start := generator.uniform(0, 10), start + generator.uniform(0, 6)) for _ in range(5)]
        operations = [make("write", value, *intervals.pop(), generator.choice([OK, OK, UNKNOWN])) for value in "abc"]
        operations += [make("read", generator.choice("abc"), *interval) for interval in intervals]
        operations.append(make_final(generator.choice("abc")))
        results.append(has_linearization(operations))
        assert results[-1] == (not check_history(History(operations))), operations
    assert 100 < sum(results) < 900
