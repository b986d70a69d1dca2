"""A cluster that runs on other machines, of which only the cluster directory is here."""

import contextlib
import shlex
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

from drain_benchmark.cluster import BenchmarkError, Document, LocalCluster, OptionsType, log_progress, manage_cluster


class ExistingCluster(LocalCluster[OptionsType]):
    """Whatever needs access to a node's machine is left to `hook`, a command that gets a step and its arguments."""

    def __init__(self, options: OptionsType, root: Path, directory: Path, hook: list[str]) -> None:
        super().__init__(options, root)
        self.environment["FHV_CLUSTER"] = str(directory)
        self.hook = hook

    def run_hook(self, step: str, *arguments: str) -> None:
        log_progress(f"Running the hook: {step}")
        command = [*self.hook, step, *arguments]
        status = subprocess.run(command, stdout=sys.stderr, timeout=self.options.timeout, check=False).returncode
        if status != 0:
            raise BenchmarkError(f"{shlex.join(command)} exited with {status}")

    def list_processes(self) -> dict[str, Document]:
        return {name: {**node, "pid": None} for name, node in self.list_nodes().items()}

    def get_link_name(self, node: Document) -> str:
        """Nodes with the same host share its link."""
        return str(node["address"]).rpartition(":")[0]

    def set_link_rates(self, node_names: list[str], bits_per_second: int) -> None:
        self.run_hook("throttle", str(bits_per_second), *node_names)

    def erase_nodes(self, names: list[str]) -> None:
        self.run_hook("erase", *names)
        if answering_names := set(names) - set(self.run_command("scan")["unreachable"]):
            raise BenchmarkError(f"{sorted(answering_names)} still answer after the hook's step 'erase'")

    def stop_nodes(self) -> None:
        pass


@contextlib.contextmanager
def open_existing_cluster(options: OptionsType, directory: Path,
                          hook: list[str]) -> Iterator[LocalCluster[OptionsType]]:
    """Refuses a cluster that holds volumes, because a benchmark erases and freezes nodes."""
    with manage_cluster(options, lambda root: ExistingCluster(options, root, directory, hook)) as cluster:
        scan = cluster.run_command("scan")
        if scan["volumes"] or scan["unreachable"]:
            raise BenchmarkError(f"--cluster {directory} has {len(scan['volumes'])} volumes and "
                                 f"{len(scan['unreachable'])} unreachable nodes, expected none of either")
        yield cluster
