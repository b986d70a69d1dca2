"""The checker accepts legal histories and rejects each kind of violation."""

import dataclasses
import itertools
import math
import random
import zlib

import pytest

from fault_suite.checker import check_history
from fault_suite.history import (CHAIN_KEY, CLAIM_PREFIX, CONFLICT, DEVICE_CLIENT, EMPTY, FAILED, FLEET, LOG_KEY,
                                 NAMES_KEY, OK, REFUSED, UNKNOWN, History, Operation)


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


def make_claim(value, start, end, outcome=OK):
    return make("swap", value, start, end, outcome, CLAIM_KEY, expected=EMPTY)


def make_rename(old_name, new_name, start, end, outcome=OK, kind="file"):
    """Either name may be None, for a creation or a removal."""
    return make("write", new_name, start, end, outcome, NAMES_KEY, kind, old_name)


def make_listing(names, start, end):
    return make("read", list(names), start, end, key=NAMES_KEY)


def make_final_listing(names):
    return make_final(list(names), NAMES_KEY)


def make_detachment(*awaited_clients):
    return {"type": "detached", "start": -1, "end": 0.5, "volume": "volume", "awaited_clients": awaited_clients}


def make_attachment(holder):
    return {"type": "attachment", "start": -1, "end": 2, "volume": "volume", "holder": holder}


def make_scan(start, generation, owner, authoritative):
    return {"type": "scan", "start": start, "end": start + 1, "volumes": {"volume": [generation, owner, authoritative]}}


def make_detached_scan(start, generation):
    return {**make_scan(start, generation, "n0", ["n0"]), "detached": ["volume"]}


def make_stale_verb(status, generation):
    return {"type": "stale_verb", "start": 0, "end": 1, "status": status, "answer": {"generation": generation}}


def make_usage(start, received_bytes, **fields):
    return {"type": "usage", "start": start, "end": start + 1, "volumes": ["volume"], "received_bytes": received_bytes,
            **fields}


def make_suspension(start, end):
    return {"type": "suspension", "start": start - 1, "end": end + 1, "volumes": ["volume"], "suspended_time": start,
            "resuming_time": end}


def make_locked_deletion(outcome):
    return {"type": "version", "action": "delete_locked", "start": 0, "end": 1, "volume": "volume", "key": "0",
            "outcome": outcome}


def make_device_crash(start):
    return {"type": "device_server_crash", "start": start, "end": start + 1, "volume": "volume"}


REPEATED_WRITE = [Operation(DEVICE_CLIENT, "block", "volume", "0", "write", "a", 0, 10),
                  make("read", "a", 1, 2, kind="block"), make("write", "b", 5, 6, kind="block"),
                  make("read_final", "a", 100, 101, kind="block")]
CLAIM_KEY = f"{CLAIM_PREFIX}0"
LOCKED_KEY = f"{CHAIN_KEY}-flock"
FIRST = make("write", "a", 0, 1)
NFS_FIRST = dataclasses.replace(FIRST, client="nfs0")
FIRST_NAME = make_rename(None, "a", 0, 1)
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
    "two lock holders": ("P1", [dataclasses.replace(operation, key=LOCKED_KEY) for operation in [
        CHAIN_START, make_swap("a", "b", 2, 3), make_swap("a", "c", 4, 5), make_final("c")]]),
    "claims": (None, [make_claim("a", 0, 3, UNKNOWN), make_claim("b", 1, 2, CONFLICT), make_final("a", CLAIM_KEY)]),
    "claim is refused": (None, [make_claim("a", 0, 1, REFUSED), make_final(EMPTY, CLAIM_KEY)]),
    "two claims win": ("P1", [make_claim("a", 0, 2), make_claim("b", 1, 3), make_final("b", CLAIM_KEY)]),
    "claim is lost": ("P1", [make_claim("a", 0, 1), make_final(EMPTY, CLAIM_KEY)]),
    "claim conflicts with nothing": ("P3", [make_claim("a", 0, 1, CONFLICT), make_final(EMPTY, CLAIM_KEY)]),
    "claim conflicts with itself": ("P2", [make_claim("a", 0, 1, CONFLICT), make_final("a", CLAIM_KEY)]),
    "listings overlap a rename": (None, [FIRST_NAME, make_rename("a", "b", 2, 5), make_listing("ab", 3, 4),
                                         make_listing("", 3, 4), make_rename("a", None, 4, 6, CONFLICT),
                                         make_final_listing("b")]),
    "unknown rename takes effect late": (None, [FIRST_NAME, make_rename("a", "b", 2, 3, UNKNOWN),
                                                make_listing("a", 4, 5), make_final_listing("b")]),
    "object is deleted twice": (None, [FIRST_NAME, *(make_rename("a", None, start, 5, kind="bucket")
                                                     for start in (2, 3)), make_final_listing("")]),
    "name is lost": ("P1", [FIRST_NAME, make_final_listing("")]),
    "listing omits a name": ("P3", [FIRST_NAME, make_listing("", 2, 3), make_final_listing("a")]),
    "listing repeats a name": ("2 times", [FIRST_NAME, make_final_listing("aa")]),
    "listing invents a name": ("P2", [FIRST_NAME, make_final_listing("ab")]),
    "listing precedes a creation": ("P3", [make_listing("a", -2, -1), FIRST_NAME, make_final_listing("a")]),
    "listed name disappears": ("P3", [make_rename(None, "a", 0, 1, UNKNOWN), make_listing("a", 2, 3),
                                      make_final_listing("")]),
    "removed name returns": ("P3", [FIRST_NAME, make_rename("a", None, 2, 3), make_final_listing("a")]),
    "name returns after an unknown removal": ("P3", [FIRST_NAME, make_rename("a", None, 2, 3, UNKNOWN),
                                                     make_listing("", 4, 5), make_final_listing("a")]),
    "refused creation is listed": ("P2", [make_rename(None, "a", 0, 1, REFUSED), make_final_listing("a")]),
    "refused removal takes effect": ("P3", [FIRST_NAME, make_rename("a", None, 2, 3, REFUSED), make_final_listing("")]),
    "rename keeps its source": ("P3", [FIRST_NAME, make_rename("a", "b", 2, 3, UNKNOWN), make_listing("b", 4, 5),
                                       make_final_listing("ab")]),
    "rename loses both names": ("P1", [FIRST_NAME, make_rename("a", "b", 2, 3, UNKNOWN), make_final_listing("")]),
    "two renames win": ("more than once", [FIRST_NAME, make_rename("a", "b", 2, 4), make_rename("a", "c", 3, 5),
                                           make_final_listing("bc")]),
    "removal conflicts with itself": ("nobody else", [FIRST_NAME, make_rename("a", None, 2, 3, CONFLICT),
                                                      make_final_listing("")]),
    "scans": (None, [make_scan(0, 1, "n0", ["n0"]), make_scan(2, 1, None, []), make_scan(4, 2, "n1", ["n1"])]),
    "two authoritative copies": ("P4", [make_scan(0, 2, "n0", ["n0", "n1"])]),
    "forked generation": ("P4", [make_scan(0, 2, "n0", ["n0"]), make_scan(2, 2, "n1", ["n1"])]),
    "revived generation": ("P4", [make_scan(0, 2, "n1", ["n1"]), make_scan(2, 1, "n0", ["n0"])]),
    "served while detached": ("P5", [FIRST, make_final("a"), {"type": "detached", "start": -1, "end": 2,
                                                              "volume": "volume"}]),
    "served between detached scans": ("P5", [FIRST, make_final("a"), make_detached_scan(-2, 1),
                                             make_detached_scan(2, 1)]),
    "served between two detachments": (None, [FIRST, make_final("a"), make_detached_scan(-2, 1),
                                              make_detached_scan(2, 2)]),
    "retried while detached": (None, [FIRST, make_final("a"), make_detachment("nfs0")]),
    "queued while detached": ("queued", [FIRST, make_final("a"), make_detachment("c0")]),
    "NFS change is queued while detached": ("queued", [NFS_FIRST, make_final("a"), make_detachment("nfs0")]),
    "NFS change is resent after a detachment": (None, [dataclasses.replace(NFS_FIRST, was_resent=True), make_final("a"),
                                                       make_detachment("nfs0")]),
    "NFS change is held after a failure": (None, [NFS_FIRST, make_final("a"), make_detachment("nfs0"),
                                                  {"type": "fault", "start": 0.2, "end": 3}]),
    "holder writes": (None, [FIRST, make_final("a"), make_attachment("c0")]),
    "fenced client writes": ("P2", [FIRST, make_final("a"), make_attachment("c1")]),
    "two creators win": ("P4", [*(make_rename(None, name, 0, 1, kind=FLEET) for name in ("a/1", "a/2")),
                                make_final_listing(["a/1", "a/2"])]),
    "revoked key is accepted": ("P2", [{"type": "revoked_key", "start": 0, "end": 1, "outcome": OK}]),
    "stale verb is accepted": ("P2", [{"type": "stale_verb", "start": 0, "end": 1, "status": 0}]),
    "stale verb is refused": (None, [make_stale_verb(3, 7)]),
    "stale verb reaches no node": (None, [make_stale_verb(1, None)]),
    "stale verb has an unknown outcome at its node": ("P2", [make_stale_verb(1, 7)]),
    "usage omits a write": (None, [FIRST, make_final("a"), make_usage(2, 0), make_usage(4, 4096)]),
    "write is billed twice": ("usage", [FIRST, make_final("a"), make_usage(2, 8192)]),
    "refused write is billed": ("usage", [FIRST, make("write", "b", 2, 3, REFUSED), make_final("a"),
                                          make_usage(4, 8192)]),
    "usage omits a write without a fault": ("usage", [FIRST, make_final("a"), make_usage(-2, 0),
                                                      make_usage(2, 0, is_exact=True)]),
    "served while a suspension begins": (None, [FIRST, make_final("a"), make_suspension(0.5, 2)]),
    "served while suspended": ("suspension", [FIRST, make_final("a"), make_suspension(-1, 2)]),
    "refused after a resumption": ("suspension", [
        FIRST, make_final("a"), make_suspension(3, 4),
        dataclasses.replace(make("write", "b", 6, 7, REFUSED), detail="EPERM")]),
    "locked version stays": (None, [make_locked_deletion(REFUSED)]),
    "locked version is deleted": ("P1", [make_locked_deletion(OK)]),
    "device repeats a write after a crash": ("P1/P3", [*REPEATED_WRITE, make_device_crash(3)]),
    "device repeats a write without a crash": ("P1/P3", [*REPEATED_WRITE, make_device_crash(20)]),
    "device repeats a write after its end": ("P1/P3", [*REPEATED_WRITE, make_device_crash(3),
                                                       make("write", "c", 11, 12, kind="block")]),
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


def test_names_check_accepts_every_sequential_execution():
    """Each request's interval is widened around its instant, and some outcomes are hidden."""
    generator = random.Random(1)
    for _ in range(300):
        names, operations = set(), []
        listed_names = [None]
        for instant in range(30):
            interval = (instant - generator.uniform(0, 3), instant + generator.uniform(0, 3))
            old_name, new_name = generator.choice(listed_names), generator.choice([None, str(instant)])
            if not old_name and not new_name:
                operations.append(make_listing(names, *interval))
                listed_names = [None, *sorted(names)]
                continue
            outcome = CONFLICT if old_name and old_name not in names else generator.choice([OK, OK, REFUSED])
            if outcome == OK:
                names = (names | {new_name}) - {old_name, None}
            operations.append(make_rename(old_name, new_name, *interval, generator.choice([outcome, outcome, UNKNOWN])))
        assert not check_history(History([*operations, make_final_listing(names)]))


@pytest.mark.parametrize("outcome", ["unknown", "ok"])
def test_a_listed_bucket_must_exist_also_during_a_failure(outcome):
    identity = ("tenant", "fleet", "tenant", "names")
    history = History([Operation(*identity, "write", "bucket/tenant", 0, 1, outcome),
                       Operation(*identity, "read", ["bucket/tenant"], 2, 3),
                       Operation(*identity, "read_final", [], 8, 9)])
    history.add_event("fault", 2, 6)
    assert check_history(history)
