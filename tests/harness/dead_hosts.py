"""Checks provisioning, keys and the AWS CLI while six hosts in six racks are dead."""

import contextlib
import os
import subprocess

from harness.s3 import S3Endpoint

FLEET_HOST_COUNT = 24
RACK_COUNT = 8
DEAD_HOST_COUNT = 6


class AwsCli:
    def __init__(self, endpoint, key):
        self.command = [os.environ.get("FHV_TEST_AWS_CLI", "/usr/bin/aws"), "--endpoint-url", endpoint.url, "s3"]
        self.environment = {"PATH": os.environ["PATH"], "HOME": str(endpoint.cluster.root), "AWS_REGION": "us-east-1",
                            "AWS_ACCESS_KEY_ID": key["access_key"], "AWS_SECRET_ACCESS_KEY": key["secret_key"],
                            "AWS_EC2_METADATA_DISABLED": "true", "AWS_MAX_ATTEMPTS": "1"}

    def run(self, *arguments, succeeds=True):
        result = subprocess.run([*self.command, *arguments], env=self.environment, capture_output=True, text=True)
        assert (result.returncode == 0) == succeeds, f"{arguments}:\n{result.stdout}{result.stderr}"
        return result.stdout + result.stderr

    def list_buckets(self):
        return [line.split()[-1] for line in self.run("ls").splitlines()]


def list_members(volume):
    return {volume["owner"], volume["mirror"], volume["witness"]}


@contextlib.contextmanager
def cordon_copies(cluster, volume_name):
    """A volume that is created meanwhile shares at most one member with `volume_name`, as choose_dead_hosts needs."""
    volume = cluster.get_volume(volume_name)
    cluster.run("node", "cordon", volume["owner"], volume["mirror"])
    yield
    cluster.run("node", "uncordon", volume["owner"], volume["mirror"])


def choose_dead_hosts(cluster, hidden_name):
    """Returns the members of `hidden_name` and further nodes, in distinct racks. Every other volume keeps two."""
    racks = {node["name"]: node["rack"] for node in cluster.run_json("cluster", "ps")["nodes"]}
    members = {volume["name"]: list_members(volume) for volume in cluster.scan()["volumes"]}
    chosen = members.pop(hidden_name)
    for name, rack in racks.items():
        is_unused = not any(name in others for others in members.values())
        if len(chosen) < DEAD_HOST_COUNT and is_unused and rack not in {racks[other] for other in chosen}:
            chosen.add(name)
    assert len({racks[name] for name in chosen}) == DEAD_HOST_COUNT
    assert all(len(others & chosen) < 2 for others in members.values()), (chosen, members)
    return chosen


def check_operations_with_dead_hosts(cluster, endpoint, key, stop_node):
    """The fleet has the disk "hidden", and the tenant "acme" with the bucket "old"."""
    for name in choose_dead_hosts(cluster, "hidden"):
        stop_node(name)
    aws = AwsCli(endpoint, key)

    cluster.run("volume", "create", "disk", "--kind", "block", "--size", "1G")
    refusal = cluster.run("volume", "create", "hidden", "--kind", "block", "--size", "1G", expected_status=1)
    assert "may be in use on the unreachable nodes" in refusal.stderr
    assert aws.list_buckets() == ["old"]
    aws.run("mb", "s3://new")
    aws.run("mb", "s3://hidden", succeeds=False)
    assert aws.list_buckets() == ["new", "old"]
    aws.run("rb", "s3://new")
    assert aws.list_buckets() == ["old"]

    other_tenant = AwsCli(endpoint, cluster.run_json("key", "create", "--tenant", "other"))
    other_tenant.run("mb", "s3://new")
    assert other_tenant.list_buckets() == ["new"]
    aws.run("ls", "s3://old")
    cluster.run("key", "revoke", key["access_key"])
    aws.run("ls", "s3://old", succeeds=False)


def create_tenant(cluster):
    endpoint = S3Endpoint(cluster, "--retry-timeout", "30s")
    cluster.create_volume("hidden")
    with cordon_copies(cluster, "hidden"):
        key = cluster.run_json("key", "create", "--tenant", "acme")
        AwsCli(endpoint, key).run("mb", "s3://old")
    return endpoint, key
