"""Provisioning, keys and the AWS CLI while six hosts in six racks are dead."""

import pytest

from harness.dead_hosts import (FLEET_HOST_COUNT, RACK_COUNT, check_operations_with_dead_hosts, cordon_copies,
                                create_tenant)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_names_and_keys_work_with_six_dead_hosts(create_cluster, fault):
    cluster = create_cluster(FLEET_HOST_COUNT, racks=RACK_COUNT)
    endpoint, key = create_tenant(cluster)
    check_operations_with_dead_hosts(cluster, endpoint, key, getattr(cluster, fault))


def test_names_and_keys_work_with_retired_nodes_and_six_more_dead_hosts(create_cluster):
    cluster = create_cluster(FLEET_HOST_COUNT + RACK_COUNT, racks=RACK_COUNT)
    retired_names = [f"n{index}" for index in range(FLEET_HOST_COUNT, FLEET_HOST_COUNT + RACK_COUNT)]
    cluster.run("node", "cordon", *retired_names)
    endpoint, key = create_tenant(cluster)
    for name in retired_names:
        cluster.kill(name)
    for name in retired_names:
        cluster.run("node", "retire", name)
    with cordon_copies(cluster, "hidden"):
        cluster.run("volume", "create", "after-retirement", "--kind", "block", "--size", "1G")
    check_operations_with_dead_hosts(cluster, endpoint, key, cluster.kill)
