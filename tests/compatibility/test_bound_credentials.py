"""Nodes of release 0.3.0 refuse a credential that is bound to a volume."""

from harness import BINARY

RELEASE_0_3_COMMIT = "53698ab"


def test_bound_credential_needs_every_node_to_have_been_seen_upgraded(create_cluster, build_release):
    cluster = create_cluster(4, binary=build_release(RELEASE_0_3_COMMIT))
    cluster.create_volume("disk", owner="n0", mirror="n1")
    cluster.binary = BINARY
    for name in ("n1", "n2", "n3"):
        cluster.restart(name)
        cluster.wait_until_healthy("disk")
    cluster.kill("n0")
    command = ("credential", "create", "host", "--volume", "disk", "--output", cluster.root / "tenant")
    assert "node 'n0' does not answer" in cluster.run(*command, expected_status=1).stderr
    cluster.start("n0")
    cluster.wait_until_healthy("disk")
    cluster.run(*command)
    cluster.kill("n0")
    cluster.run(*command)
