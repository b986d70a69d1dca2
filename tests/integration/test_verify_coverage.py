"""`fhv verify` without names fails exactly if an unreachable node hides a volume."""


def create_volume_on(cluster, name, members):
    others = [node["name"] for node in cluster.run_json("node", "list")["nodes"] if node["name"] not in members]
    cluster.run("node", "cordon", *others)
    cluster.create_volume(name, owner=members[0], mirror=members[1])
    cluster.run("node", "uncordon", *others)


def test_empty_nodes_that_are_dead_or_retired_hide_no_volume(create_cluster):
    cluster = create_cluster(9, racks=9)
    create_volume_on(cluster, "disk", ("n0", "n1", "n2"))
    names = ("n6", "n7", "n8")
    cluster.run("drain", "--node", "n6", "--node", "n7", "--node", "n8")
    for name in names:
        cluster.kill(name)
    cluster.run("verify")
    cluster.run("node", "retire", *names, "--powered-off")
    cluster.run("verify")


def test_volume_whose_members_are_dead_is_not_omitted(create_cluster):
    cluster = create_cluster(9, racks=9)
    names = ("n6", "n7", "n8")
    create_volume_on(cluster, "disk", names)
    for name in names:
        cluster.kill(name)
    assert "unreachable nodes n6, n7, n8" in cluster.run("verify", expected_status=1).stderr
