"""docs/internals/fault-tests.md has a row for every promise and catalog entry, and names only tests that exist."""

import re

from harness import REPOSITORY

DOCUMENT = (REPOSITORY / "docs/internals/fault-tests.md").read_text()
ROWS = dict(re.findall(r"^\| (P\d|F\d\d) \|.*\|(.*)\|$", DOCUMENT, re.MULTILINE))


def list_test_names():
    names = set()
    for path in (REPOSITORY / "tests").rglob("test_*.py"):
        names.update(re.findall(r"^def (test_\w+)", path.read_text(), re.MULTILINE))
    for path in (REPOSITORY / "tests").rglob("*_test.cpp"):
        names.update(map(".".join, re.findall(r"^TEST(?:_[FP])?\((\w+),\s+(\w+)\)", path.read_text(), re.MULTILINE)))
    return names


def test_every_promise_and_entry_has_a_row():
    assert list(ROWS) == [f"P{number}" for number in range(1, 6)] + [f"F{number:02}" for number in range(1, 36)]


def test_every_row_names_existing_tests():
    existing_names = list_test_names()
    for identifier, cell in ROWS.items():
        names = set(re.findall(r"`([^`]+)`", cell))
        assert names and not names - existing_names, identifier
