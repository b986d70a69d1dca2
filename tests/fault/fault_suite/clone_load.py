"""The load of `--clones`: clones of the tenants' snapshots, and imports of a sharded disk.

Clients try to read each new volume while its command runs, so a volume that is served before it is filled shows.
"""

import collections
import dataclasses
import itertools
import random
import time

from fault_suite.history import OK
from fault_suite.probed_commands import ProbedCommands
from fault_suite.workload import repeat_until_acknowledged

CLONES_PER_COMMAND = 2
KEPT_CLONE_COUNT = 3
OVERWRITTEN_KEY_COUNT = 4


@dataclasses.dataclass
class Clone:
    name: str
    source: str
    overwrites: dict = dataclasses.field(default_factory=dict)


class CloneCycle:
    """Each complete clone gets a few writes, and is read when it is new and again before its deletion or at the end."""

    def __init__(self, source):
        self.source, self.workload = source, source.workload
        self.generator = random.Random(f"{self.workload.seed}/{source.name}/clones")
        self.commands = ProbedCommands(self.workload, self.generator)
        self.clones = []

    def add_reading(self, clone, start, values):
        self.workload.history.add_event("clone", start, time.monotonic(), volume=clone.name, source=clone.source,
                                        overwrites=dict(clone.overwrites), values=values)

    def probe_clone(self, clone):
        """Reads from the last key on, which a transfer reaches last, until a read is not acknowledged."""
        start = time.monotonic()
        with self.source.open_client(clone.name, retries=False) as client:
            reads = (client.read(key) for key in reversed(self.source.keys) if client)
            values = {read.key: read.value for read in itertools.takewhile(lambda read: read.outcome == OK, reads)}
        if values:
            self.add_reading(clone, start, values)

    def read_clone(self, clone):
        start = time.monotonic()
        self.add_reading(clone, start, self.source.read_keys(clone.name))

    def overwrite_keys(self, clone):
        """A retry has the same value, so an attempt with an unknown outcome cannot change the result."""
        with self.source.open_client(clone.name) as client:
            for key in self.generator.sample(self.workload.keys, OVERWRITTEN_KEY_COUNT):
                clone.overwrites[key] = repeat_until_acknowledged(lambda: client.write(key, "cloned")).value

    def delete_clone(self, clone):
        self.workload.record_command("clone_delete", "volume", "delete", "--force", clone.name)

    def create_clones(self, prefix, path):
        clones = [Clone(f"{prefix}-{index}", path) for index in range(CLONES_PER_COMMAND)]
        names = [clone.name for clone in clones]
        self.workload.transient_names.update(names)
        is_done = self.commands.run_command("clone_create", ["volume", "create", *names, "--from-snapshot", path],
                                            lambda: self.probe_clone(self.generator.choice(clones)))
        for clone in clones:
            if is_done:
                self.read_clone(clone)
                self.overwrite_keys(clone)
                self.clones.append(clone)
            else:
                self.probe_clone(clone)
                self.delete_clone(clone)

    def run_commands(self):
        for index in itertools.count():
            if self.workload.stop_requested.wait(self.generator.uniform(0, 2)):
                return
            if snapshots := list(self.source.snapshots):
                self.create_clones(f"clone{index}-of-{self.source.name}", self.generator.choice(snapshots).path)
            while len(self.clones) > KEPT_CLONE_COUNT:
                clone = self.clones.pop(self.generator.randrange(1, len(self.clones)))
                self.read_clone(clone)
                self.delete_clone(clone)


class ImportCycle:
    """Imports the full and the incremental streams of a RestoreCycle's snapshots into one new disk after another."""

    def __init__(self, source):
        self.source, self.workload = source, source.workload
        self.generator = random.Random(f"{self.workload.seed}/imports")
        self.commands = ProbedCommands(self.workload, self.generator)
        self.stream_paths = {value: self.workload.cluster.root / f"{source.name}-{value}" for value in source.values}
        for base, value in itertools.pairwise([None, *source.values]):
            with self.stream_paths[value].open("wb") as stream:
                self.workload.cluster.run("snapshot", "export", f"{source.name}@{value}",
                                          *(["--since", base] if base is not None else []), stdout=stream)

    def read_disk(self, name, possible_values, retries):
        return self.source.read_disk("import", name, possible_values, retries)

    def import_streams(self, name):
        """Stops after the first stream that has not taken effect."""
        base_values = []
        for value, path in self.stream_paths.items():
            possible_values = [*base_values, value]
            with path.open("rb") as stream:
                is_done = self.commands.run_command(
                    "increment" if base_values else "full_import", ["snapshot", "import", name],
                    lambda: self.read_disk(name, possible_values, retries=False), stdin=stream)
            must_exist = is_done or bool(base_values)
            if self.read_disk(name, [value] if is_done else possible_values, retries=must_exist) != {value}:
                return
            base_values = [value]

    def run_imports(self):
        for index in itertools.count():
            if self.workload.stop_requested.wait(self.generator.uniform(0, 1)):
                return
            name = f"imported{self.workload.seed}-{index}"
            self.workload.transient_names.add(name)
            self.import_streams(name)
            self.workload.record_command("import_delete", "volume", "delete", "--force", name)


def start_clone_load(workload, volumes, restore_cycle):
    """Call it while no fault persists, with the result of start_snapshot_load."""
    workload.start_thread(ImportCycle(restore_cycle).run_imports)
    cycles = [CloneCycle(volume) for volume in volumes]
    for cycle in cycles:
        workload.start_thread(cycle.run_commands)

    def read_back():
        for cycle in cycles:
            for clone in cycle.clones:
                cycle.read_clone(clone)
        return {"clone_reads": collections.Counter(
            event["source"].partition("@")[0] for event in workload.history.list_events("clone"))}

    workload.final_steps.append(read_back)
