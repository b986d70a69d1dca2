"""A loss of committed writes, by returning both copies of a volume to earlier disk images."""

import contextlib
import shutil

from .environment import wait_until


@contextlib.contextmanager
def lose_writes(cluster, volume_name, shard_index=0):
    """Removes the writes of the `with` block from both copies of a shard, and accepts the loss.

    It yields a list, which then receives the output of `accept-loss`.
    """
    volume = cluster.get_volume(volume_name)
    volume = volume["shards"][shard_index] if shard_index else volume
    directories = {name: cluster.get_process(name)["data_directory"] for name in (volume["owner"], volume["mirror"])}
    for name in directories:
        cluster.pause(name)
    for name, directory in directories.items():
        cluster.kill(name)
        shutil.copytree(directory, cluster.root / name)
    for name in directories:
        cluster.start(name)
    outputs = []
    yield outputs
    # A new generation tells the witness the committed sequence.
    limit_command = ("volume", "limit", volume_name, "--iops", "10000")
    wait_until(lambda: cluster.run(*limit_command, expected_status=None).returncode == 0)
    for name in directories:
        cluster.pause(name)
    for name, directory in directories.items():
        cluster.kill(name)
        cluster.erase(name)
        shutil.move(cluster.root / name, directory)
    for name in directories:
        cluster.start(name)
    wait_until(lambda: cluster.get_volume(volume_name)["lost_writes"] > 0)
    outputs.append(cluster.run("volume", "accept-loss", volume_name).stdout)
