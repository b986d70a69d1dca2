"""The checks of policies, lifecycle rules, quotas, rate limits, the audit log and CSI reject each wrong answer."""

import pytest

from fault_suite.checker import check_history
from fault_suite.history import EMPTY, History, Operation
from fault_suite.setting_checker import check_rate_limits


def make_event(event_type, start, end=None, **fields):
    return {"type": event_type, "start": start, "end": start + 1 if end is None else end, "volume": "volume", **fields}


def assert_verdict(events, expected_text):
    violations = check_history(History([], events))
    assert any(expected_text in violation for violation in violations) if expected_text else not violations, violations


@pytest.mark.parametrize("start, code, expected_text", [
    (8, "AccessDenied", None), (8, None, "granted"), (9.5, None, None), (10.5, "AccessDenied", None),
    (12, None, None), (12, "AccessDenied", "denied"), (12, "SlowDown", None), (12, "NoSuchBucket", "undocumented"),
    (19.5, "AccessDenied", None), (20.5, None, None), (22, None, "granted"), (22, "NoSuchKey", "granted")])
def test_grant_lasts_from_its_policy_to_the_next(start, code, expected_text):
    assert_verdict([make_event("policy", 10, number=1), make_event("policy", 20, number=2),
                    make_event("policy_probe", start, number=1, code=code)], expected_text)


@pytest.mark.parametrize("reads, expected_text", [
    ([(12, "b"), (30, "b"), (32, EMPTY)], None), ([(12, EMPTY)], "had expired"), ([(12, "a")], "replaced"),
    ([(30, EMPTY), (32, "b")], "an expired value")])
def test_object_expires_after_its_own_lifetime(reads, expected_text):
    writes = [make_event("expiring_write", start, key="1", value=value, lifetime=5)
              for start, value in [(0, "a"), (10, "b")]]
    assert_verdict(writes + [make_event("expiring_read", start, key="1", value=value) for start, value in reads],
                   expected_text)


def make_allocation(start, end, size, is_acknowledged=True):
    times = {"stored_time": start + 1} if is_acknowledged else {}
    return make_event("allocation", start, end, size=size, quotas={"tenant": 10}, deleting_time=end - 1, **times)


def make_refusal(start, size):
    return make_event("quota_refusal", start, size=size, quotas={"tenant": 10, "bucket": 8})


@pytest.mark.parametrize("event, expected_text", [
    (make_allocation(2, 8, 4), None), (make_allocation(2, 8, 5), "has 11 bytes"), (make_allocation(8.5, 20, 5), None),
    (make_allocation(2, 8, 5, is_acknowledged=False), None),
    (make_refusal(2, 5), None), (make_refusal(2, 4), "was refused"), (make_refusal(11, 5), "was refused"),
    (make_refusal(11, 9), None),
    (make_event("refused_object", 2, value=EMPTY), None), (make_event("refused_object", 2, value="a"), "visible")])
def test_quota_is_exact(event, expected_text):
    assert_verdict([make_allocation(0, 10, 6), event], expected_text)


@pytest.mark.parametrize("interval, is_valid", [(0.1, True), (0.05, False)])
def test_rate_stays_near_its_limit(interval, is_valid):
    reads = [Operation("c", "block", "volume", "0", "read", "a", index * interval, (index + 1) * interval)
             for index in range(200)]
    assert (list(check_rate_limits(History(reads, [make_event("rate_limit", 0, 100, iops=10)]))) == []) == is_valid


@pytest.mark.parametrize("outcomes, fault, expected_text", [
    ([[1, "done"]], None, None), ([], None, "no event"), ([], ("rack_erasure", 5), "no event"),
    ([], ("empty_disk", 5), None), ([], ("empty_disk", -5), "no event"), ([[1, "busy"]], None, "outcome busy"),
    ([[1, "started"]], ("kill", 5), "started"), ([[1, "started"]], ("kill", 0.5), None),
    ([[1, "done"], [1, "done"]], None, "twice"), ([[1, "done"], [2, "done"]], None, "no command")])
def test_audit_log_has_each_command_once(outcomes, fault, expected_text):
    assert_verdict([make_event("audited_command", 0, number=1, is_done=True, has_warning=False),
                    make_event("audit_listing", 10, is_complete=True, outcomes=outcomes),
                    *([make_event("fault", fault[1], name=fault[0])] if fault else [])], expected_text)


@pytest.mark.parametrize("answer, expected_text", [("before", None), ("after", "CSI")])
def test_csi_answer_is_the_expected_one(answer, expected_text):
    assert_verdict([make_event("csi_answer", 0, answer=answer, expected="before")], expected_text)
