"""GlusterFS replica 2 from Debian's glusterfs-server, as the peer of the file jobs. It needs root."""

import contextlib
import subprocess
from collections.abc import Iterator
from pathlib import Path

from drain_benchmark.cluster import BenchmarkError

# Gluster refuses loopback addresses for bricks. This one exists only in the script's network namespace.
START_SCRIPT = """
ip link set lo up
ip address add 192.0.2.1/32 dev lo
mkdir state logs run brick0 brick1 mount
mount --bind state /var/lib/glusterd
mount --bind logs /var/log/glusterfs
mount --bind run /run
glusterd
gluster volume create peer replica 2 "192.0.2.1:$PWD/brick0" "192.0.2.1:$PWD/brick1" force --mode=script >&2
for option in $VOLUME_OPTIONS; do gluster volume set peer "$option" off >&2; done
gluster volume start peer >&2
glusterfs --volfile-server=192.0.2.1 --volfile-id=peer $MOUNT_OPTIONS mount
mkdir mount/jobs
echo ready
read -r _
"""
# The translators and kernel caches that let a mount serve stale data, or return before the bricks have a write.
COHERENT_SETTINGS = {
    "VOLUME_OPTIONS": "performance.write-behind performance.stat-prefetch performance.quick-read "
                      "performance.open-behind performance.io-cache performance.read-ahead",
    "MOUNT_OPTIONS": "--attribute-timeout=0 --entry-timeout=0",
}


@contextlib.contextmanager
def open_gluster(directory: Path, is_coherent: bool) -> Iterator[Path]:
    """Yields a directory in a new volume. Its processes run in their own namespaces, and end with this process."""
    command = ["unshare", "--net", "--mount", "--pid", "--mount-proc", "--kill-child", "sh", "-ec", START_SCRIPT]
    environment = {"PATH": "/usr/sbin:/usr/bin", **(COHERENT_SETTINGS if is_coherent else {})}
    with subprocess.Popen(command, cwd=directory, env=environment, text=True, stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as process:
        assert process.stdout is not None
        if process.stdout.readline() != "ready\n":
            raise BenchmarkError("GlusterFS did not start; its jobs need root and the package glusterfs-server")
        yield Path(f"/proc/{process.pid}/root{directory}/mount/jobs")
