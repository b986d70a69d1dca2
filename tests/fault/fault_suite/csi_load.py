"""The load of `--csi`: the life of a file tree and of its clone, through a CSI driver that is killed during calls."""

import contextlib
import itertools
import random
import threading
import time

import grpc

from fault_suite.workload import COMMAND_TIMEOUT_SECONDS
from harness import wait_until
from harness.csi import SHARED, Driver

TREE_SIZE = 16 << 20
KILL_PROBABILITY = 0.15
MAX_KILL_DELAY_SECONDS = 0.2
# A container orchestrator does not repeat a call that has one of these.
FINAL_CODES = ("INVALID_ARGUMENT", "ALREADY_EXISTS", "NOT_FOUND", "OUT_OF_RANGE", "UNIMPLEMENTED")


class CsiLoad:
    def __init__(self, workload):
        self.workload = workload
        self.generator = random.Random(f"{workload.seed}/csi")
        self.driver = Driver(workload.cluster)

    def add_answer(self, subject, start, answer, expected):
        self.workload.history.add_event("csi_answer", start, time.monotonic(), subject=subject, answer=answer,
                                        expected=expected)

    def try_call(self, method, fields):
        start = time.monotonic()
        killer = threading.Timer(self.generator.uniform(0, MAX_KILL_DELAY_SECONDS), self.driver.kill)
        if is_killed := self.generator.random() < KILL_PROBABILITY:
            killer.start()
        try:
            return [self.driver.call(method, **fields)]
        except ValueError:  # The channel was closed before the call.
            return None
        except grpc.RpcError as error:
            self.workload.history.add_event("csi_call_failed", start, time.monotonic(), method=method,
                                            detail=f"{error.code().name}: {error.details()}")
            if error.code().name in FINAL_CODES:
                self.add_answer(f"{method} {fields}: {error.details()}", start, error.code().name, "OK")
            return None
        finally:
            if is_killed:
                killer.join()
                self.driver.start()

    def call(self, method, **fields):
        return wait_until(lambda: self.try_call(method, fields), f"{method} {fields}", COMMAND_TIMEOUT_SECONDS, 0.5)[0]

    def create_tree(self, name, **fields):
        self.workload.transient_names.add(name)
        return self.call("CreateVolume", name=name, volume_capabilities=[SHARED],
                         capacity_range={"required_bytes": TREE_SIZE}, **fields).volume.volume_id

    @contextlib.contextmanager
    def publish_tree(self, volume_id):
        """Yields the path of the tree's one file."""
        directory = self.workload.cluster.root / volume_id
        (directory / "staging").mkdir(parents=True)
        staging = {"volume_id": volume_id, "staging_target_path": f"{directory}/staging"}
        target = {"volume_id": volume_id, "target_path": f"{directory}/target"}
        self.call("NodeStageVolume", volume_capability=SHARED, **staging)
        self.call("NodePublishVolume", volume_capability=SHARED, **{**staging, **target})
        yield directory / "target/file"
        self.call("NodeUnpublishVolume", **target)
        self.call("NodeUnstageVolume", **staging)

    @staticmethod
    def write_file(path, text):
        def try_write():
            with contextlib.suppress(OSError):
                return path.write_text(text)

        wait_until(try_write, f"a write to {path}", COMMAND_TIMEOUT_SECONDS)

    def check_file(self, path, expected_text):
        start = time.monotonic()
        self.add_answer(str(path), start, path.read_text() if path.exists() else None, expected_text)

    def run_cycle(self, name):
        tree = self.create_tree(name)
        with self.publish_tree(tree) as path:
            self.write_file(path, f"{name} before")
            snapshot_id = self.call("CreateSnapshot", source_volume_id=tree, name=name).snapshot.snapshot_id
            self.write_file(path, f"{name} after")
            clones = {suffix: self.create_tree(f"{name}-{suffix}", volume_content_source=source) for suffix, source in [
                ("before", {"snapshot": {"id": snapshot_id}}), ("after", {"volume": {"id": tree}})]}
            self.check_file(path, f"{name} after")
        for suffix, clone in clones.items():
            with self.publish_tree(clone) as path:
                self.check_file(path, f"{name} {suffix}")
        self.call("DeleteSnapshot", snapshot_id=snapshot_id)
        for volume_id in (tree, *clones.values()):
            self.call("DeleteVolume", volume_id=volume_id)
        start = time.monotonic()
        self.add_answer(f"the served volumes of {name} after their deletion", start, [
            volume["name"] for volume in self.workload.cluster.scan()["volumes"]
            if volume["name"].startswith(name) and volume["authoritative"]], [])

    def run_cycles(self):
        for index in itertools.count():
            self.run_cycle(f"pvc{self.workload.seed}-{index:04}")
            if self.workload.stop_requested.wait(self.generator.uniform(0, 2)):
                return self.driver.kill()
