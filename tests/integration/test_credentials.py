"""Tenant credentials, revocation, rotation and TLS on a running cluster."""

import time
import urllib.request
from pathlib import Path

import nbd
import pytest

from harness import reserve_port, wait_until
from harness.block_writer import BlockWriter, connect_nbd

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
                    ["credential", "create", "other", "--volume", "foreign", "--output", cluster.root / "other"]):
        result = cluster.run(*command, "--cluster", tenant, expected_status=None)
        assert result.returncode != 0 and "administrator" in result.stderr, (command, result.stderr)
    assert cluster.get_volume("own") == own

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


def test_other_users_cannot_read_a_data_directory(cluster):
    data_directory = Path(cluster.get_process("n0")["data_directory"])
    for path in [data_directory / "index", *(data_directory / "segments").iterdir()]:
        assert path.stat().st_mode & 0o077 == 0, path
