"""A firewall that has lost its state drops the packets of established connections, and passes new ones."""

import pytest

from harness.nbd_client import connect_export

pytestmark = pytest.mark.root


def drop_established_connections(machines):
    """Only the connections whose SYN the router sees from now on get through."""
    ports = "tcp sport . tcp dport"
    rules = f"tcp flags & syn != 0 add @allowed {{ {ports} }}; {ports} @allowed accept; ip protocol tcp drop;"
    machines.run_in_router("nft", "-f", "-", input=f"""table ip faults {{
        set allowed {{ type inet_service . inet_service; flags dynamic; }}
        chain forward {{ type filter hook forward priority 0; {rules} }}
    }}
    """)


def test_write_succeeds_before_the_kernel_ends_the_dropped_connections(create_machines):
    machines, workload = create_machines(kinds=["block"])
    cluster = workload.cluster
    cluster.create_volume("disk")
    # The kernel's limit is 25 s.
    client = connect_export(cluster.start_gateway("nbd", "--retry-timeout", "20s"), "disk")
    client.pwrite(b"old", 0)
    drop_established_connections(machines)
    client.pwrite(b"new", 0)
    assert client.pread(3, 0) == b"new"
    assert sum(node["failover_count"] for node in cluster.run_json("node", "list")["nodes"]) == 0
