"""A mounted file tree with a small shard size."""

import os

from harness.environment import wait_until
from harness.files import RETRY_OPTIONS

MIB = 1 << 20
MAX_RECORD_BYTES = 32 << 10
OFFLOAD_STEPS = ("offload", "sweep")


class ShardedTree:
    def __init__(self, cluster, name, shard_size=2 * MIB, quota=0):
        self.cluster, self.name, self.shard_size = cluster, name, shard_size
        cluster.run("volume", "create", name, "--kind", "file", "--shard-size", shard_size, "--size", quota)
        self.mount = cluster.start_mount(name, *RETRY_OPTIONS)
        self.path = self.mount.path

    def list_shard_bytes(self):
        return [shard["allocated_bytes"] for shard in self.cluster.get_volume(self.name)["shards"]]

    def wait_for_offload(self):
        wait_until(lambda: self.list_shard_bytes()[0] < self.shard_size + MAX_RECORD_BYTES, "the root to shrink")

    def wait_for_sweep(self, live_bytes=0):
        wait_until(lambda: sum(max(count - MAX_RECORD_BYTES, 0) for count in self.list_shard_bytes()) <= live_bytes,
                   "the data shards to free the unreferenced bytes")

    def move_data_shards(self, owner, mirror):
        for shard in self.cluster.get_volume(self.name)["shards"][1:]:
            for role, node_name in ("owner", owner), ("mirror", mirror):
                self.cluster.run("move", self.name, "--shard", shard["index"], "--from", shard[role], "--to", node_name)

    def write_offloaded_file(self, name, size):
        """Returns the content. A later file makes it the oldest data."""
        (self.path / name).write_bytes(data := os.urandom(size))
        (self.path / "filler").write_bytes(os.urandom(3 * self.shard_size))
        self.wait_for_offload()
        return data
