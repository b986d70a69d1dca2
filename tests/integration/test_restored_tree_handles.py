"""A client that a restore has not detected cannot use the files that it had open."""

import contextlib
import errno
import os
import signal
import subprocess

from harness import nfs_client, wait_until
from harness.files import RETRY_OPTIONS, SHORT_SESSION_OPTIONS, create_tree, cut_off_mount, restore_after_session_expiry


def test_nfs_handle_of_a_file_is_stale_after_each_restore(cluster):
    name = create_tree(cluster)
    client = nfs_client.NfsClient(cluster.start_gateway("nfs"))
    root = client.mount(name)
    handle = client.create_file(root, b"log")

    def write_record(offset, data):
        return client.call(nfs_client.WRITE, handle, 0, offset, len(data), nfs_client.FILE_SYNC, data)[0]

    assert write_record(0, b"one;") == nfs_client.OK
    cluster.run("snapshot", "create", f"{name}@s")
    for _ in range(2):
        assert write_record(4, b"two;") == nfs_client.OK
        cluster.run("export", "set", name, "--none")
        cluster.run("snapshot", "restore", f"{name}@s")
        cluster.run("export", "set", name, "127.0.0.1")
        assert write_record(8, b"end;") == nfs_client.STALE
        assert client.call(nfs_client.READ, handle, 0, 0, 64)[0] == nfs_client.STALE

        handle = nfs_client.decode_opaque(client.call(nfs_client.LOOKUP, root, b"log")[1])
        status, result = client.call(nfs_client.READ, handle, 0, 0, 64)
        assert status == nfs_client.OK and result.endswith(nfs_client.encode(b"one;"))


def test_open_file_of_a_paused_mount_is_stale_until_it_is_closed(cluster):
    name = create_tree(cluster)
    mount = cluster.start_mount(name, *RETRY_OPTIONS, *SHORT_SESSION_OPTIONS)
    (mount.path / "closed").write_bytes(b"kept")
    # The writer is a process of its own, since a child of this one would flush the descriptor to the paused mount.
    script = 'exec 3>"$0"; while read -r record; do printf %s "$record" 2>&1 >&3 && echo written; done'
    with subprocess.Popen(["bash", "-c", script, mount.path / "log"], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                          text=True, bufsize=1) as writer:

        def write_record(record):
            writer.stdin.write(f"{record}\n")
            return writer.stdout.readline()

        assert write_record("one;") == "written\n"
        cluster.run("snapshot", "create", f"{name}@s")
        assert write_record("two;") == "written\n"
        cut_off_mount(mount)
        try:
            restore_after_session_expiry(cluster, f"{name}@s")
        finally:
            mount.process.send_signal(signal.SIGCONT)
        assert os.strerror(errno.ESTALE) in write_record("end;")
        assert (mount.path / "closed").read_bytes() == b"kept"

    def read_log():
        with contextlib.suppress(OSError):
            return (mount.path / "log").read_bytes()

    wait_until(read_log, "the release of the stale handle")
    assert read_log() == b"one;"
