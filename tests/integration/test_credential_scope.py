"""A credential covers the volumes, and a revocation the credential, that the administrator meant."""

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
