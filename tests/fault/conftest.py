"""A cluster whose machines can fail, with one volume of each kind on known members."""

import pytest

from fault_suite.machines import Machines
from fault_suite.workload import KINDS, Workload, list_volume_specs


@pytest.fixture
def create_machines(create_cluster):
    """Returns Machines and a Workload whose volumes have the owner n0, the mirror n1 and the witness n2."""
    def create(kinds=KINDS, key_count=32, **options):
        cluster = create_cluster(None)
        machines = Machines(cluster, 4, **options)
        cluster.run("node", "cordon", "n3")
        workload = Workload(cluster, list_volume_specs(len(kinds), kinds, owner="n0", mirror="n1"), key_count=key_count)
        cluster.run("node", "uncordon", "n3")
        return machines, workload

    return create
