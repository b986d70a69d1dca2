"""Keeps the mutations in step with the source. `make test-mutations` builds and runs them."""

import pytest

from harness import REPOSITORY
from mutation.mutations import MUTATIONS


@pytest.mark.parametrize("mutation", MUTATIONS, ids=lambda mutation: mutation.name)
def test_substitution_applies(mutation):
    source = (REPOSITORY / "src" / mutation.path).read_text()
    assert mutation.apply_to(source) != source


def test_every_rule_has_a_mutation():
    assert {mutation.name.split("-")[0] for mutation in MUTATIONS} >= {f"R{number}" for number in range(1, 18)}
