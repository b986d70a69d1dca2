"""Each test of this directory runs twice: without its trigger it passes, and with it it is an expected failure."""

import pytest


class KnownFailure(Exception):
    """Only this counts as the expected failure, so an error in the set-up still fails the test."""


def expect_equal(actual, expected):
    if actual != expected:
        raise KnownFailure(f"{actual!r} instead of {expected!r}")


def parametrize_trigger(reason, is_strict=True):
    """Supplies `has_trigger`. With `is_strict`, the test also fails once the trigger has no effect."""
    mark = pytest.mark.xfail(raises=KnownFailure, reason=reason, strict=is_strict)
    return pytest.mark.parametrize("has_trigger", [pytest.param(False, id="control"),
                                                   pytest.param(True, id="trigger", marks=mark)])
