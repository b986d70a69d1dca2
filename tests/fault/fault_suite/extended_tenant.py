"""What the tenants of `--all-operations` share on file trees and buckets: listed names, and claims."""

import collections
import dataclasses

from fault_suite.history import CLAIM_PREFIX, CONFLICT, EMPTY, NAMES_KEY, OK, REFUSED, UNKNOWN

LIVE_NAME_COUNT = 48
CONTENDED_NAME_COUNT = 3


@dataclasses.dataclass
class SharedState:
    """The state of all extended tenants of one volume."""

    claim_count: int = 0
    # The names whose creation has returned. Linux's NFS client repeats a creation whose file disappears before that.
    removable_names: set = dataclasses.field(default_factory=set)
    values_by_etag: dict = dataclasses.field(default_factory=dict)


class ExtendedTenant:
    """A mixin for a Client. A subclass implements list_names, change_name, create_exclusively and list_steps."""

    can_rename = False

    def __init__(self, shared_state, *arguments):
        super().__init__(*arguments)
        self.shared_state = shared_state
        self.listed_names = []
        self.claim_index = 0
        self.is_preparing = False
        self.step_counts = collections.Counter()

    def classify_error(self, error, is_sent):
        """While a write of several calls is preparing, nothing can make its value visible."""
        outcome = super().classify_error(error, is_sent)
        is_preparing, self.is_preparing = self.is_preparing, False
        return REFUSED if is_preparing and outcome == UNKNOWN else outcome

    def read_names(self, _generator=None, action="read"):
        operation = self.record(action, NAMES_KEY, self.list_names)
        if operation.outcome == OK:
            self.listed_names = sorted(self.shared_state.removable_names.intersection(operation.value))
        return operation

    def change_names(self, generator):
        """Creates, removes or renames. The tenants compete for the first few names, so that some find them gone."""
        old_name = None
        if generator.random() * 2 * LIVE_NAME_COUNT < len(self.listed_names):
            index_count = generator.choice([CONTENDED_NAME_COUNT, len(self.listed_names)])
            old_name = self.listed_names.pop(generator.randrange(min(index_count, len(self.listed_names))))
        is_removal = old_name and not (self.can_rename and generator.random() < 0.5)
        new_name = None if is_removal else f"{generator.choice('ab')}/{self.create_value()}"
        operation = self.record("write", NAMES_KEY, lambda: self.change_name(old_name, new_name, generator), new_name,
                                old_name)
        self.shared_state.removable_names.add(new_name)
        return operation

    def claim_key(self, _generator):
        """Creates the next claim key unless it exists. Every tenant of the volume tries each of the recent ones."""
        self.claim_index = max(self.claim_index, self.shared_state.claim_count - 2)
        self.shared_state.claim_count = max(self.shared_state.claim_count, self.claim_index + 1)
        key, value = f"{CLAIM_PREFIX}{self.claim_index}", self.create_value()
        operation = self.record("swap", key, lambda: self.create_exclusively(key, value), value, EMPTY)
        self.claim_index += operation.outcome in (OK, CONFLICT)
        return operation

    def list_claim_keys(self):
        attempted_keys = {operation.key for operation in self.history.operations if operation.volume == self.volume}
        return sorted(key for key in attempted_keys if key.startswith(CLAIM_PREFIX))

    def run_step(self, generator):
        steps = {self.read_names: 3, self.change_names: 6, self.claim_key: 1, **self.list_steps()}
        step = generator.choices(list(steps), list(steps.values()))[0]
        self.step_counts[step.__name__] += step(generator).outcome in (OK, CONFLICT)
