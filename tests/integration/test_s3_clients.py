"""Stock clients at their default settings, through a gateway that passes refusals on, while the bucket moves."""

import filecmp
import json
import os
import re
import shutil
import subprocess
import time
from pathlib import Path

import pytest

from harness.s3 import SPECIAL_KEYS, S3Endpoint, move_continuously

MIB = 1 << 20
FILE_NAMES = ["with space", "plus+sign", "percent%20and%", "xml<&>\"'", "dots..", "ünïcödé/日本語/🙂", "query?a=b#c"]
NON_PATH_KEYS = ["a//b", "a/../c"]  # A file system would normalize these.


class Workspace:
    """A bucket named "data", a source tree, and an environment that points the clients at the gateway alone."""

    def __init__(self, cluster, *gateway_arguments, is_secure):
        self.endpoint = S3Endpoint(cluster, *gateway_arguments, is_secure=is_secure)
        self.key = self.endpoint.create_bucket("data")
        self.client = self.endpoint.create_client(self.key, attempt_count=None)
        self.directory = cluster.root / "workspace"
        for name in [*FILE_NAMES, "large"]:
            path = self.directory / "source" / name
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(os.urandom(17 * MIB if name == "large" else 1000))
        self.environment = {
            "PATH": os.environ["PATH"], "HOME": str(self.directory), "LANG": "C.UTF-8", "AWS_REGION": "eu-north-1",
            "AWS_ACCESS_KEY_ID": self.key["access_key"], "AWS_SECRET_ACCESS_KEY": self.key["secret_key"],
            "AWS_EC2_METADATA_DISABLED": "true",
            **dict.fromkeys(["SSL_CERT_FILE", "NODE_EXTRA_CA_CERTS"] * is_secure, str(self.endpoint.certificate))}

    def run(self, *command):
        result = subprocess.run(command, cwd=self.directory, env=self.environment, capture_output=True, text=True)
        assert result.returncode == 0, f"{command}:\n{result.stdout}{result.stderr}"
        return result.stdout

    def run_aws(self, *arguments):
        """$FHV_TEST_AWS_CLI selects another version of the AWS CLI."""
        options = ["--ca-bundle", self.endpoint.certificate] if self.endpoint.certificate else []
        program = os.environ.get("FHV_TEST_AWS_CLI", "/usr/bin/aws")
        return self.run(program, "--endpoint-url", self.endpoint.url, *options, *arguments)

    def compare_download(self):
        self.run("diff", "--recursive", "source", "download")
        shutil.rmtree(self.directory / "download")


def exercise_aws_cli(workspace):
    workspace.run_aws("s3", "sync", "source", "s3://data/first")
    workspace.run_aws("s3", "mv", "--recursive", "s3://data/first", "s3://data/second")
    workspace.run_aws("s3", "sync", "s3://data/second", "download")
    workspace.compare_download()
    for name in NON_PATH_KEYS:
        workspace.run_aws("s3", "cp", "source/dots..", f"s3://data/{name}")
        assert workspace.client.head_object(Bucket="data", Key=name)["ContentLength"] == 1000
    workspace.run_aws("s3", "rm", "--recursive", "s3://data")


def exercise_boto3(workspace):
    client, source = workspace.client, workspace.directory / "source/large"
    for name in SPECIAL_KEYS:
        client.put_object(Bucket="data", Key=name, Body=name.encode(), ChecksumAlgorithm="CRC32")
        assert client.get_object(Bucket="data", Key=name, ChecksumMode="ENABLED")["Body"].read() == name.encode()
    client.upload_file(str(source), "data", "plain", {"ChecksumAlgorithm": "SHA256"})
    client.copy({"Bucket": "data", "Key": "plain"}, "data", "a//b")
    client.download_file("data", "a//b", str(workspace.directory / "copy"))
    assert filecmp.cmp(source, workspace.directory / "copy", shallow=False)
    client.delete_objects(Bucket="data", Delete={"Objects": [{"Key": name} for name in SPECIAL_KEYS]})


def exercise_rclone(workspace):
    manual = (Path(__file__).parents[2] / "docs/reference/buckets.md").read_text()
    remote = re.search(r'rclone ls "(.*):photos"', manual)[1].replace("URL", workspace.endpoint.url) + ":data"
    workspace.client.put_object(Bucket="data", Key="control\x01", Body=b"")
    assert "control" in workspace.run("timeout", "25", "rclone", "ls", remote)
    workspace.client.delete_object(Bucket="data", Key="control\x01")
    workspace.run("rclone", "sync", "source", f"{remote}/first", "--s3-upload-cutoff", "6M")
    workspace.run("rclone", "move", f"{remote}/first", f"{remote}/second")
    workspace.run("rclone", "check", "source", f"{remote}/second")
    workspace.run("rclone", "sync", f"{remote}/second", "download")
    workspace.compare_download()
    workspace.run("rclone", "delete", remote)


def exercise_s3cmd(workspace):
    address, certificate = workspace.endpoint.gateway.address, workspace.endpoint.certificate
    s3cmd = ["/usr/bin/s3cmd", f"--host={address}", f"--host-bucket={address}",
             f"--ca-certs={certificate}" if certificate else "--no-ssl"]
    assert "s3://data" in workspace.run(*s3cmd, "ls")
    workspace.run(*s3cmd, "sync", "source/", "s3://data/first/")
    workspace.run(*s3cmd, "mv", "--recursive", "s3://data/first/", "s3://data/second/")
    workspace.run(*s3cmd, "sync", "s3://data/second/", "download/")
    workspace.compare_download()
    for name in NON_PATH_KEYS:
        workspace.run(*s3cmd, "put", "source/dots..", f"s3://data/{name}")
        assert "File size: 1000" in workspace.run(*s3cmd, "info", f"s3://data/{name}")
    workspace.run(*s3cmd, "del", "--recursive", "--force", "s3://data")


def exercise_javascript_sdk(workspace):
    project = workspace.directory / "s3_sdk"
    if not project.exists():
        shutil.copytree(Path(__file__).with_name("s3_sdk"), project)
        subprocess.run(["npm", "ci", "--prefer-offline", "--ignore-scripts", "--no-audit"], cwd=project, check=True)
    workspace.run("node", project / "exercise.js", workspace.endpoint.url, "data", json.dumps(SPECIAL_KEYS))


@pytest.mark.parametrize("is_secure", [False, True], ids=["http", "https"])
@pytest.mark.parametrize(
    "exercise", [exercise_aws_cli, exercise_boto3, exercise_rclone, exercise_s3cmd, exercise_javascript_sdk])
def test_client_works_while_the_bucket_moves(cluster, exercise, is_secure):
    # s3cmd 2.3 does not retry a download that is answered with 503, so its gateway must.
    gateway_arguments = ["--retry-timeout", "30s"] if exercise is exercise_s3cmd else []
    workspace = Workspace(cluster, *gateway_arguments, is_secure=is_secure)
    deadline = time.monotonic() + 300
    with move_continuously(cluster, "data") as moves:
        while len(moves) < 3 and time.monotonic() < deadline:
            exercise(workspace)
            assert workspace.client.list_objects_v2(Bucket="data")["KeyCount"] == 0
    assert len(moves) >= 3
    cluster.run("verify", "data")


def test_s3cmd_copies_a_tagged_and_expiring_object(cluster):
    workspace = Workspace(cluster, "--retry-timeout", "30s", is_secure=False)
    client, address, data = workspace.client, workspace.endpoint.gateway.address, os.urandom(6 * MIB)
    client.put_object(Bucket="data", Key="source", Body=data, Tagging="team=a")
    client.put_bucket_lifecycle_configuration(Bucket="data", LifecycleConfiguration={"Rules": [
        {"Status": "Enabled", "Filter": {}, "Expiration": {"Days": 30}}]})
    (workspace.directory / ".s3cfg").write_text("[default]\nmultipart_copy_chunk_size_mb = 5\n")
    s3cmd = ["/usr/bin/s3cmd", f"--host={address}", f"--host-bucket={address}", "--no-ssl"]
    workspace.run(*s3cmd, "cp", "s3://data/source", "s3://data/copy")
    assert client.get_object(Bucket="data", Key="copy")["Body"].read() == data
    (workspace.directory / ".s3cfg").unlink()
    workspace.run(*s3cmd, "modify", "--mime-type=text/html", "s3://data/source")
    modified = client.get_object(Bucket="data", Key="source")
    assert (modified["ContentType"], modified["TagCount"]) == ("text/html", 1) and modified["Body"].read() == data


@pytest.mark.large
def test_aws_cli_transfers_5_gib_while_the_bucket_moves(cluster):
    workspace = Workspace(cluster, is_secure=True)
    with (workspace.directory / "source/large").open("wb") as source:
        for _ in range(5 * 1024):
            source.write(os.urandom(MIB))
    with move_continuously(cluster, "data") as moves:
        workspace.run_aws("s3", "sync", "source", "s3://data")
        workspace.run_aws("s3", "sync", "s3://data", "download")
    print(f"{len(moves)} moves")
    workspace.compare_download()
