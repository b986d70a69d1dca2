"""Shared set-up of the backup scripts: isolation, clusters and exit statuses."""

import os
import shutil
import subprocess
import sys
import tempfile
import traceback

sys.path.insert(0, "tests")
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"

IS_CONTROL = "--control" in sys.argv
RETRY_OPTIONS = ("--retry-timeout", "30s")
KIB, MIB = 1 << 10, 1 << 20
clusters = []


def enter_namespaces():
    """Re-executes the script in new network, mount and PID namespaces, with a private tmpfs for the clusters."""
    if "FHV_TEST_IS_ISOLATED" not in os.environ:
        command = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc", sys.executable]
        os.execvpe("unshare", command + sys.argv, {**os.environ, "FHV_TEST_IS_ISOLATED": "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", "size=" + os.environ.get("FHV_TEST_TMPFS_SIZE", "8g"), "tmpfs", "/mnt"],
        check=True,
    )
    os.environ["TMPDIR"] = tempfile.tempdir = "/mnt"


def start_cluster(node_count=3, binary=None, secret_source=None, **options):
    """With `secret_source`, the new cluster gets the cluster.secret of that cluster."""
    from harness.cluster import Cluster

    cluster = Cluster(binary)
    clusters.append(cluster)
    cluster.start_all(node_count, **options)
    if secret_source:
        shutil.copy(secret_source.directory / "cluster.secret", cluster.directory)
    return cluster


def run_backup(source, standby, *arguments, **options):
    return source.run("backup", "run", "--to-cluster", standby.directory, "--once", *arguments, **options)


def list_snapshot_names(cluster, name):
    return [snapshot["name"] for snapshot in cluster.run_json("snapshot", "list", name)["snapshots"]]


def run_script(check_promise):
    """`check_promise` returns (is_promise_kept, message). Exits with 0 if it is kept, 1 if not, and 2 on an error."""
    try:
        enter_namespaces()
        is_kept, message = check_promise()
        status = 0 if is_kept else 1
    except BaseException as error:
        traceback.print_exc()
        status, message = 2, f"harness error: {str(error)[:300]}"
    sys.stderr.flush()
    print(message, flush=True)
    os._exit(status)  # The end of the PID namespace ends every process, and frees the tmpfs.
