"""A credential covers the volumes, and a revocation the credential, that the administrator meant."""

import nbd

from harness import wait_until
from harness.api import DescribedApi
from harness.block_writer import connect_nbd

REFUSED = 3


def test_credential_does_not_cover_a_later_volume_with_the_same_name(cluster):
    cluster.create_volume("disk")
    tenant = cluster.root / "tenant"
    cluster.run("credential", "create", "host", "--volume", "disk", "--output", tenant)
    cluster.run("attachment", "show", "disk", "--cluster", tenant)
    cluster.run("volume", "delete", "disk", "--force")
    cluster.create_volume("disk")

    refusal = cluster.run_json("attachment", "show", "disk", "--cluster", tenant, expected_status=REFUSED)

    assert refusal["error"] == "not_found"
    cluster.run("credential", "create", "host", "--volume", "disk", "--output", tenant)
    cluster.run("attachment", "show", "disk", "--cluster", tenant)


def test_running_gateway_opens_a_recreated_volume_with_a_reissued_credential(cluster):
    cluster.create_volume("disk")
    cluster.create_volume("probe")
    tenant = cluster.root / "tenant"
    cluster.run("credential", "create", "host", "--volume", "disk", "--output", tenant)
    gateway = cluster.start_gateway("nbd", "--cluster", tenant, "--threads", 1)
    handle = connect_nbd(gateway, "disk")
    handle.pwrite(b"a" * 512, 0)
    handle.shutdown()
    cluster.run("volume", "delete", "disk", "--force")
    cluster.create_volume("disk")
    cluster.run("credential", "create", "host", "--volume", "disk", "--volume", "probe", "--output", tenant)

    def read_sector(name):
        try:
            return connect_nbd(gateway, name).pread(512, 0)
        except nbd.Error:
            return None

    wait_until(lambda: read_sector("probe"))  # The gateway has loaded the new credential.
    wait_until(lambda: read_sector("disk") == bytes(512))


def test_credential_for_a_future_volume_must_be_requested(cluster):
    tenant = cluster.root / "tenant"
    cluster.run("credential", "create", "host", "--volume", "disk", "--output", tenant, expected_status=REFUSED)
    cluster.run("credential", "create", "host", "--volume-name", "disk", "--output", tenant)
    cluster.create_volume("disk")
    cluster.run("attachment", "show", "disk", "--cluster", tenant)


def test_revocation_of_a_misspelled_name_fails(cluster):
    cluster.run("credential", "create", "alice", "--operator", "--output", cluster.root / "alice")
    assert "check its spelling" in cluster.run("credential", "revoke", "alicia", expected_status=1).stderr
    cluster.run("credential", "revoke", "alice")
    cluster.run("credential", "revoke", "alicia", "--force")


def test_credential_is_not_bound_to_the_outdated_record_of_a_deleted_volume(create_cluster):
    cluster = create_cluster(6, racks=6)
    cluster.create_volume("disk", owner="n1", mirror="n0")
    cluster.kill("n0")
    cluster.run("drain", "--node", "n0")
    cluster.run("volume", "delete", "disk", "--force")
    cluster.create_volume("disk")
    command = ("credential", "create", "host", "--volume", "disk", "--output", cluster.root / "tenant")
    cluster.run(*command)
    for index in range(1, 6):
        cluster.kill(f"n{index}")
    cluster.start("n0")
    assert "may belong to a later volume" in cluster.run(*command, expected_status=1).stderr


def test_api_does_not_report_the_administrator_as_revoked(create_cluster):
    api = DescribedApi(create_cluster(3, orchestrator=True))
    api.cluster.create_volume("disk")
    api.call("post", "/credentials", {"name": "administrator", "volumes": ["disk"]}, expected_status=400)
    error = api.call("delete", "/credentials/{name}", expected_status=400, name="administrator")
    assert "fhv credential rotate" in error["message"]
