"""The checker accepts a snapshot of one instant, and rejects each other kind."""

import pytest

from fault_suite.checker import check_history
from fault_suite.history import History, Operation

# Keys a and b are written in turn. The writes of value 2 overlap.
WRITES = [("a", "1", 0, 1), ("b", "1", 2, 3), ("a", "2", 10, 13), ("b", "2", 11, 12), ("a", "3", 14, 15),
          ("b", "3", 16, 17)]


def check_snapshot(start, end, *contents):
    operations = [Operation(key, "block", "disk", key, "write", value, *interval) for key, value, *interval in WRITES]
    history = History(operations + [Operation("c", "block", "disk", key, "read_final", "3", 50, 51) for key in "ab"])
    for content in contents:
        values = dict(zip("ab", content))
        history.operations += [Operation("disk@s", "block", "disk", key, "read", value, start, end)
                               for key, value in values.items()]
        history.add_event("snapshot", start, end, volume="disk", path="disk@s", values=values)
    return check_history(history)


@pytest.mark.parametrize("content", ["11", "12", "21", "22", "32", "33"])
def test_state_of_an_instant_is_accepted(content):
    assert check_snapshot(5, 20, content, content) == []


@pytest.mark.parametrize("start, end, contents, expected_text", [
    (5, 20, ["23"], "but not the earlier"),
    (5, 20, ["31"], "but not the earlier"),
    (15.5, 20, ["22"], "had replaced"),
    (5, 9, ["21"], "ended before"),
    (5, 20, ["22", "32"], "has changed"),
])
def test_other_content_is_rejected(start, end, contents, expected_text):
    assert any(expected_text in violation for violation in check_snapshot(start, end, *contents))


@pytest.mark.parametrize("event_type", ["restore", "import"])
@pytest.mark.parametrize("values, is_valid", [([1], True), ([1, 2], False), ([3], False)])
def test_replaced_disk_has_one_possible_snapshot(event_type, values, is_valid):
    history = History()
    history.add_event(event_type, 0, 1, possible_values=[1, 2], values=values)
    assert (check_history(history) == []) == is_valid


@pytest.mark.parametrize("overwrites, values, is_valid", [
    ({}, {"a": "1", "b": "2"}, True), ({}, {"b": "2"}, True), ({"a": "3"}, {"a": "3", "b": "2"}, True),
    ({}, {"a": "1", "b": ""}, False), ({}, {"a": "3"}, False), ({"a": "3"}, {"a": "1", "b": "2"}, False)])
def test_clone_has_its_snapshot_and_its_own_writes(overwrites, values, is_valid):
    history = History()
    history.add_event("snapshot", 0, 1, volume="disk", path="disk@s", values={"a": "1", "b": "2"})
    history.add_event("clone", 2, 3, volume="clone", source="disk@s", overwrites=overwrites, values=values)
    assert (check_history(history) == []) == is_valid
