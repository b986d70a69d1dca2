"""Commands that fill or replace a volume, beside a client that tries to read it."""

import threading
import time

from fault_suite.workload import COMMAND_TIMEOUT_SECONDS

KILL_PROBABILITY = 1 / 3


class ProbedCommands:
    """Kills a third of its commands, at a random fraction of the time that the last successful one took."""

    def __init__(self, workload, generator):
        self.workload, self.generator = workload, generator
        self.last_seconds = 0.1

    def run_command(self, name, arguments, probe, **options):
        """Calls `probe` repeatedly until the command exits. Adds the event NAME_done, NAME_not_done or NAME_killed."""
        start = time.monotonic()
        command = self.workload.cluster.spawn(*arguments, **options)
        killer = threading.Timer(self.generator.uniform(0, self.last_seconds), command.kill)
        if self.generator.random() < KILL_PROBABILITY:
            killer.start()
        while command.poll() is None and time.monotonic() < start + COMMAND_TIMEOUT_SECONDS:
            time.sleep(self.generator.uniform(0, self.last_seconds / 2))
            probe()
        killer.cancel()
        assert command.poll() is not None, f"{arguments} has not ended after {COMMAND_TIMEOUT_SECONDS} s"
        _, errors = command.communicate(timeout=COMMAND_TIMEOUT_SECONDS)
        if command.returncode == 0:
            self.last_seconds = min(time.monotonic() - start, 0.5)
        outcome = "done" if command.returncode == 0 else "killed" if command.returncode < 0 else "not_done"
        self.workload.history.add_event(f"{name}_{outcome}", start, time.monotonic(), arguments=arguments,
                                        detail=errors[-1000:])
        return command.returncode == 0
