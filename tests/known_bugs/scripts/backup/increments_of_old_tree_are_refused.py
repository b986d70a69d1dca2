"""The standby refuses every increment of a file tree that release 0.3 or earlier created.

Promise: CHANGELOG.md: "Stores and backup streams of every release open"; docs/runbooks/standby.md: a pass copies each
    volume that has changed (STB-2); docs/runbooks/backup.md: a tree's stream holds "no NFS export rule".
Trigger: back up the tree of tests/compatibility/cluster_0.3.0.tar.xz, change it, and back it up again.
Effect: the import fails with "is exported over NFS", although no NFS gateway has ever run on the standby. It lasts
    until the operator runs `fhv export set --none` there, once for each such tree.
Cause: the stream copies the root inode with are_mounts_counted = false, which src/volume/file/client_records.cpp
    takes for an export of the importing cluster.
The control uses the sample of release 0.4.
"""

import tarfile

from backup_common import IS_CONTROL, RETRY_OPTIONS, run_backup, run_script, start_cluster


def check_promise():
    from harness.cluster import Cluster

    source, standby = Cluster(), start_cluster()
    with tarfile.open(f"tests/compatibility/cluster_{'0.4.0' if IS_CONTROL else '0.3.0'}.tar.xz") as archive:
        archive.extractall(source.directory)
    source.start_all()
    source.wait_until_healthy("tree")
    run_backup(source, standby, "tree")
    mount = source.start_mount("tree", *RETRY_OPTIONS)
    (mount.path / "later").write_text("content")
    mount.stop()
    result = run_backup(source, standby, "tree", expected_status=None)
    return (
        result.returncode == 0,
        f"expected the second pass to succeed; saw exit status {result.returncode} {result.stderr.strip()[-140:]!r}",
    )


run_script(check_promise)
