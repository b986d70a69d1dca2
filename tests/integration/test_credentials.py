"""Credentials, revocation, rotation and TLS on a running cluster."""

import shutil
import time
import urllib.error
import urllib.request
from pathlib import Path

import nbd
import pytest

from harness import reserve_port, wait_until
from harness.block_writer import BlockWriter, connect_nbd
from harness.nfs_client import NfsClient
from harness.s3 import S3Endpoint, expect_s3_error

REFUSED = 3
# A busy process rereads a changed credential within one second.
RELOAD_SECONDS = 1.2


def create_tenant(cluster, name, *volume_names):
    directory = cluster.root / name
    cluster.run("credential", "create", name, *(f"--volume={volume}" for volume in volume_names), "--output", directory)
    return directory


def test_tenant_reaches_only_its_volumes_and_sends_no_verb(cluster):
    own = cluster.create_volume("own")
    cluster.create_volume("foreign")
    cluster.create_volume("tree", kind="file")
    tenant = create_tenant(cluster, "host", "own", "tree")
    assert sorted(path.name for path in tenant.iterdir()) == ["cluster.toml", "credential.toml"]
    gateway = cluster.start_gateway("nbd", "--cluster", tenant, "--retry-timeout", "30s")

    with pytest.raises(nbd.Error):
        connect_nbd(gateway, "foreign")
    for command in (["verb", "detach", "own", "--node", own["owner"], "--generation", own["generation"]],
                    ["move", "own", "--to", own["mirror"]], ["volume", "resize", "own", "--size", "1G"],
                    ["volume", "create", "new", "--kind", "file"], ["node", "cordon", "n0"], ["scan"],
                    ["orchestrator", "run", "--listen", "none"],
                    ["node", "run", "--name", "n0", "--data-directory", cluster.root / "data"],
                    ["credential", "create", "other", "--volume", "foreign", "--output", cluster.root / "other"]):
        result = cluster.run(*command, "--cluster", tenant, expected_status=None)
        assert result.returncode != 0 and "administrator" in result.stderr, (command, result.stderr)
    assert cluster.get_volume("own") == own
    assert not (cluster.root / "data").exists()

    with BlockWriter(gateway, "own"):
        cluster.run("move", "own", "--to", own["witness"])
        cluster.kill(own["witness"])


def test_tenant_manages_the_attachment_of_its_volumes_only(cluster):
    cluster.run("volume", "create", "own", "foreign", "--kind", "block", "--size", "1M")
    tenant = create_tenant(cluster, "host", "own")
    for command, expected_holder in ((["take", "--holder", "host"], "host"), (["show"], "host"), (["release"], None)):
        assert cluster.run_json("attachment", *command, "own", "--cluster", tenant)["holder"] == expected_holder
        refusal = cluster.run_json("attachment", *command, "foreign", "--cluster", tenant, expected_status=REFUSED)
        assert refusal["error"] == "permission_denied"


@pytest.mark.root
def test_tenant_mounts_its_tree(cluster):
    cluster.create_volume("tree", kind="file")
    (cluster.mount("tree", "--cluster", create_tenant(cluster, "host", "tree")) / "file").write_text("contents")
    assert (cluster.mount("tree") / "file").read_text() == "contents"


def test_revocation_stops_an_open_connection(cluster):
    cluster.create_volume("disk")
    handle = connect_nbd(cluster.start_gateway("nbd", "--cluster", create_tenant(cluster, "host", "disk")), "disk")
    handle.pwrite(b"a" * 512, 0)
    cluster.run("credential", "revoke", "host")
    time.sleep(RELOAD_SECONDS)
    with pytest.raises(nbd.Error):
        handle.pwrite(b"b" * 512, 0)
    assert connect_nbd(cluster.start_gateway("nbd"), "disk").pread(512, 0) == b"a" * 512


def test_rotation_over_tls_interrupts_no_write(cluster):
    inventory = cluster.directory / "cluster.toml"
    inventory.write_text("encrypt_loopback = true\n" + inventory.read_text())
    volume = cluster.create_volume("disk")
    outdated = create_tenant(cluster, "outdated", "disk")
    metrics_address = f"127.0.0.1:{reserve_port()}"
    gateway = cluster.start_gateway("nbd", "--cluster", create_tenant(cluster, "host", "disk"),
                                    "--metrics-listen", metrics_address)

    with BlockWriter(gateway, "disk") as writer:
        cluster.run("credential", "rotate", "retire", expected_status=REFUSED)
        for step in ("add", "activate", "retire"):
            cluster.run("credential", "rotate", step)
            if step == "activate":
                create_tenant(cluster, "host", "disk")
            time.sleep(RELOAD_SECONDS)
            writer.wait_for_progress()

    assert cluster.get_volume("disk")["generation"] == volume["generation"]
    with urllib.request.urlopen(f"http://{metrics_address}/metrics") as response:
        assert "fhv_client_retries_total 0\n" in response.read().decode()
    outdated_gateway = cluster.start_gateway("nbd", "--cluster", outdated)
    with pytest.raises(nbd.Error):
        connect_nbd(outdated_gateway, "disk")
    wait_until(lambda: "root key is retired" in outdated_gateway.log_file.read_text(), "the cause in the log")


def test_operator_administers_until_revoked_and_issues_nothing(cluster):
    operator = cluster.root / "operator"
    cluster.run("credential", "create", "operator", "--operator", "--output", operator)
    assert "root_keys" not in (operator / "credential.toml").read_text()
    cluster.run("volume", "create", "disk", "--kind", "block", "--size", "1M", "--owner", "n0", "--cluster", operator)
    cluster.run("drain", "--node", "n0", "--cluster", operator)
    for command in (["credential", "create", "other", "--operator", "--output", cluster.root / "other"],
                    ["credential", "rotate", "add"], ["credential", "revoke", "other"]):
        assert "administrator's" in cluster.run(*command, "--cluster", operator, expected_status=REFUSED).stderr
    cluster.run("credential", "revoke", "operator")
    assert "is revoked" in cluster.run("node", "cordon", "n1", "--cluster", operator, expected_status=None).stderr
    for command in ("status", "scan"):
        assert "is revoked" in cluster.run(command, "--cluster", operator, expected_status=REFUSED).stderr
    assert [node["state"] for node in cluster.run_json("node", "list")["nodes"]].count("cordoned") == 0
    cluster.run("volume", "delete", "disk")


# These print the unreachable nodes as their result.
HEALTH_COMMANDS = ["status", "node list"]
FLEET_COMMANDS = ["drain --node n0", "drain --node n0 --dry-run", "drain --node n0 --pause", "rebalance",
                  "rebalance --dry-run", "move list", "move disk --to n0", "verify", "verify disk", "key list",
                  "volume show disk", "volume history disk", "volume delete disk", "node retire n0 n1 n2 n3",
                  "node retire n0 n1 n2 n3 --dry-run", "scan", "volume list"]
OTHER_COMMANDS = ["cluster check", "drain --node n0 --cancel", "node cordon n0", "node maintenance n0",
                  "volume create new --kind file", "key list --volume disk", "attachment show disk", "export show disk"]


def run_commands(cluster, commands, *arguments):
    """Runs `commands` concurrently, and returns the exit status and the standard error of each."""
    processes = {command: cluster.spawn(*command.split(), *arguments) for command in commands}
    errors = {command: process.communicate(timeout=120)[1] for command, process in processes.items()}
    return {command: (process.returncode, errors[command]) for command, process in processes.items()}


def test_no_command_succeeds_with_a_revoked_credential(cluster):
    cluster.create_volume("disk")
    operator = cluster.root / "operator"
    cluster.run("credential", "create", "operator", "--operator", "--output", operator)
    cluster.run("credential", "revoke", "operator")
    time.sleep(RELOAD_SECONDS)
    results = run_commands(cluster, HEALTH_COMMANDS + FLEET_COMMANDS, "--cluster", operator)
    assert [command for command, (status, error) in results.items()
            if status != REFUSED or "is revoked" not in error] == [], results
    results = run_commands(cluster, OTHER_COMMANDS, "--cluster", operator)
    assert all(status in (1, REFUSED) for status, _ in results.values()), results


def test_only_health_commands_succeed_if_no_node_answers(create_cluster):
    cluster = create_cluster(4, orchestrator=True)
    cluster.create_volume("disk")
    for index in range(4):
        cluster.kill(f"n{index}")
    for command in HEALTH_COMMANDS:
        assert "unreachable" in cluster.run(*command.split()).stdout.lower()
    results = run_commands(cluster, FLEET_COMMANDS + OTHER_COMMANDS)
    assert [command for command, (status, _) in results.items() if status != 1] == [], results
    token = create_token(cluster)
    assert [get_api_status(cluster, token, path) for path in ("moves", "scan")] == [503, 503]


def test_rotation_waits_until_every_node_has_the_previous_step(cluster):
    workstation = cluster.root / "workstation"
    workstation.mkdir()
    for name in ("cluster.toml", "credential.toml"):
        shutil.copy(cluster.directory / name, workstation)
    cluster.run("cluster", "check", "--cluster", workstation)
    for step, next_step in (("add", "activate"), ("activate", "retire")):
        cluster.run("credential", "rotate", step, "--cluster", workstation)
        refusal = cluster.run("credential", "rotate", next_step, "--cluster", workstation, expected_status=REFUSED)
        assert "n0, n1, n2, n3" in refusal.stderr
        nodes = cluster.run_json("cluster", "check", "--cluster", workstation, expected_status=1)["nodes"]
        assert [node["different_files"] for node in nodes] == [["credential.toml"]] * 4
        shutil.copy(workstation / "credential.toml", cluster.root / "new")
        (cluster.root / "new").replace(cluster.directory / "credential.toml")
    cluster.run("cluster", "update-node", "n0", "--rack", "other", "--cluster", workstation)
    assert "another cluster.toml" in cluster.run("cluster", "check", "--cluster", workstation, expected_status=1).stdout


def get_api_status(cluster, token, resource="nodes"):
    url = cluster.get_process("orchestrator")["url"]
    request = urllib.request.Request(f"{url}/api/v1/{resource}", headers={"Authorization": f"Bearer {token}"})
    try:
        with urllib.request.urlopen(request) as response:
            return response.status
    except urllib.error.HTTPError as error:
        return error.code


def create_token(cluster, *arguments):
    return cluster.run_json("orchestrator", "token", *arguments)["token"]


def test_revoked_api_token_is_refused_and_others_are_not(create_cluster):
    cluster = create_cluster(3, orchestrator=True)
    tokens = {name: create_token(cluster, "--name", name) for name in ("default", "leaked", "kept")}
    assert tokens["default"] == create_token(cluster)
    assert [get_api_status(cluster, token) for token in tokens.values()] == [200, 200, 200]
    for name in ("default", "leaked"):
        cluster.run("orchestrator", "revoke-token", name)
        wait_until(lambda: get_api_status(cluster, tokens[name]) == 401, f"the revocation of {name}")
        cluster.run("orchestrator", "token", "--name", name, expected_status=2)
    assert get_api_status(cluster, tokens["leaked"].replace("leaked", "kept")) == 401
    assert get_api_status(cluster, tokens["kept"]) == 200


def test_secret_rotation_replaces_s3_keys_and_api_tokens_and_keeps_nfs_handles(create_cluster):
    cluster = create_cluster(3, orchestrator=True)
    endpoint = S3Endpoint(cluster)
    old_client, old_token = endpoint.create_client(endpoint.create_bucket("bucket")), create_token(cluster)
    cluster.create_volume("tree", kind="file")
    root_handle = NfsClient(cluster.start_gateway("nfs")).mount("tree")
    cluster.run("credential", "rotate-secret", "activate", expected_status=REFUSED)
    for step in ("add", "activate"):
        cluster.run("credential", "rotate-secret", step)
        time.sleep(RELOAD_SECONDS)
        old_client.put_object(Bucket="bucket", Key="key", Body=b"data")
        assert get_api_status(cluster, old_token) == 200
    new_client = endpoint.create_client(cluster.run_json("key", "create", "--volume", "bucket"))
    new_token = create_token(cluster)
    new_client.head_object(Bucket="bucket", Key="key")

    cluster.run("credential", "rotate-secret", "retire")
    time.sleep(RELOAD_SECONDS)
    with expect_s3_error("SignatureDoesNotMatch"):
        old_client.get_object(Bucket="bucket", Key="key")
    assert new_client.get_object(Bucket="bucket", Key="key")["Body"].read() == b"data"
    assert (get_api_status(cluster, old_token), get_api_status(cluster, new_token)) == (401, 200)
    assert NfsClient(cluster.start_gateway("nfs")).mount("tree") == root_handle


def test_other_users_cannot_read_a_data_directory(cluster):
    data_directory = Path(cluster.get_process("n0")["data_directory"])
    for path in [data_directory / "index", *(data_directory / "segments").iterdir()]:
        assert path.stat().st_mode & 0o077 == 0, path
