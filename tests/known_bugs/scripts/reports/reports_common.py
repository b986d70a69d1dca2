"""Namespace isolation, clusters and exit statuses for the scripts in this directory."""

import contextlib
import os
import shutil
import subprocess
import sys
import tempfile
import traceback

KIB, MIB = 1 << 10, 1 << 20
IS_CONTROL = "--control" in sys.argv
RETRY_OPTIONS = ("--retry-timeout", "30s")


def enter_namespaces():
    """Re-executes the script with a private network, mount table and process table, and a tmpfs as TMPDIR."""
    if os.environ.get("FHV_SCRIPT_IS_ISOLATED") != "1":
        directory = tempfile.mkdtemp(prefix="fhv-script-")
        environment = {
            **os.environ,
            "FHV_SCRIPT_IS_ISOLATED": "1",
            "TMPDIR": directory,
            "AWS_EC2_METADATA_DISABLED": "true",
            "PYTHONDONTWRITEBYTECODE": "1",
        }
        status = subprocess.call(
            [
                "unshare",
                "--net",
                "--mount",
                "--pid",
                "--fork",
                "--kill-child",
                "--mount-proc",
                sys.executable,
                *sys.argv,
            ],
            env=environment,
        )
        shutil.rmtree(directory, ignore_errors=True)
        sys.exit(status if status in (0, 1) else 2)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=24G", "tmpfs", os.environ["TMPDIR"]], check=True)
    sys.path.insert(0, "tests")


def run_script(check):
    """`check` returns whether the promise held, and the last line of the output."""
    try:
        enter_namespaces()
        has_held, summary = check()
    except Exception:
        traceback.print_exc()
        print("harness error", flush=True)
        os._exit(2)
    print(summary, flush=True)
    os._exit(0 if has_held else 1)


@contextlib.contextmanager
def start_cluster(node_count=3, **options):
    from harness.cluster import Cluster

    cluster = Cluster()
    try:
        if node_count:
            cluster.start_all(node_count, **options)
        yield cluster
    finally:
        cluster.close()


@contextlib.contextmanager
def start_sites(node_count=3, standby_options=None):
    """Yields a primary and a standby cluster with the same cluster.secret."""
    with start_cluster(node_count) as primary, start_cluster(node_count, **(standby_options or {})) as standby:
        shutil.copy(primary.directory / "cluster.secret", standby.directory)
        yield primary, standby


def run_backup(source, destination, *arguments, **options):
    return source.run("backup", "run", "--to-cluster", destination.directory, "--once", *arguments, **options)


def start_s3(cluster, *arguments):
    from harness.s3 import S3Endpoint

    return S3Endpoint(cluster, *RETRY_OPTIONS, *arguments)


def create_bucket(endpoint, name, *arguments, is_versioned=False):
    """Returns the bucket's access key and a boto3 client."""
    endpoint.cluster.run("volume", "create", name, "--kind", "bucket", *arguments)
    key = endpoint.cluster.run_json("key", "create", "--volume", name)
    client = endpoint.create_client(key)
    if is_versioned:
        set_versioning(client, name, "Enabled")
    return key, client


def set_versioning(client, name, status):
    client.put_bucket_versioning(Bucket=name, VersioningConfiguration={"Status": status})


def list_versions(client, name, **arguments):
    """Returns the versions and the delete markers."""
    pages = list(client.get_paginator("list_object_versions").paginate(Bucket=name, **arguments))
    return [[entry for page in pages for entry in page.get(kind, [])] for kind in ("Versions", "DeleteMarkers")]


def make_client_environment(endpoint, key):
    """Configures the AWS CLI, and the remote `fhv` of rclone and of mc."""
    environment = {
        name: value
        for name, value in os.environ.items()
        if not name.startswith("AWS_") and not name.lower().endswith("_proxy")
    }
    return {
        **environment,
        "AWS_EC2_METADATA_DISABLED": "true",
        "AWS_ACCESS_KEY_ID": key["access_key"],
        "AWS_SECRET_ACCESS_KEY": key["secret_key"],
        "AWS_DEFAULT_REGION": "us-east-1",
        "AWS_ENDPOINT_URL": endpoint.url,
        "RCLONE_CONFIG": str(endpoint.cluster.root / "rclone.conf"),
        "RCLONE_CONFIG_FHV_TYPE": "s3",
        "RCLONE_CONFIG_FHV_PROVIDER": "Other",
        "RCLONE_CONFIG_FHV_ACCESS_KEY_ID": key["access_key"],
        "RCLONE_CONFIG_FHV_ENDPOINT": endpoint.url,
        "RCLONE_CONFIG_FHV_SECRET_ACCESS_KEY": key["secret_key"],
        "RCLONE_CONFIG_FHV_LIST_URL_ENCODE": "true",
        "MC_CONFIG_DIR": str(endpoint.cluster.root / "mc"),
        "MC_HOST_fhv": f"http://{key['access_key']}:{key['secret_key']}@{endpoint.gateway.address}",
    }


def run_client(environment, *arguments, is_checked=True, timeout=150, **options):
    result = subprocess.run(
        list(map(str, arguments)), env=environment, capture_output=True, text=True, timeout=timeout, **options
    )
    assert result.returncode == 0 or not is_checked, f"{arguments} failed: {result.stdout}{result.stderr}"
    return result
