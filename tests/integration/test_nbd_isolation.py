"""What the NBD gateway refuses to protect its other clients."""

import subprocess

import nbd
import pytest

from harness.nbd_client import connect_export, get_export_uri

MIB = 1 << 20


def test_read_above_the_limit_is_invalid_across_shards(cluster):
    cluster.run("volume", "create", "disk", "--kind", "block", "--size", "192M", "--shard-size", "64M")
    handle = connect_export(cluster.start_gateway("nbd"), "disk")
    with pytest.raises(nbd.Error) as failure:
        handle.pread(32 * MIB + 1, 48 * MIB)
    assert failure.value.errno == "EINVAL"
    assert handle.pread(32 * MIB, 48 * MIB) == bytes(32 * MIB)


@pytest.mark.root
def test_another_user_on_loopback_needs_the_allow_option(cluster):
    cluster.create_volume("disk")

    def can_connect(gateway, uid):
        command = ["nbdinfo", "--size", get_export_uri(gateway, "disk")]
        return subprocess.run(command, user=uid, check=False).returncode == 0

    gateway = cluster.start_gateway("nbd")
    assert can_connect(gateway, 0) and not can_connect(gateway, 12345)
    assert "uid 12345" in gateway.log_file.read_text()
    assert can_connect(cluster.start_gateway("nbd", "--allow", "127.0.0.1"), 12345)
