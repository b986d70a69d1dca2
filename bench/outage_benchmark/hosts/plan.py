"""What every machine derives from the cluster directory: the nodes, the volumes, and the host of each tenant."""

import dataclasses
import json
import random
from pathlib import Path

from drain_benchmark.cluster import BenchmarkError
from drain_benchmark.population import (MIN_DATA_BYTES, MIN_DATA_BYTES_PER_IOPS, RATE_SIGMA, SIZE_SIGMA, Volume,
                                        draw_shares)
from outage_benchmark.fleet import FAILED_RACK

FILE_NAME = "plan.json"
FIRST_PORT = 7400
# No volume has more than this share of a mean host's requests, or of a mean node's data.
MAX_VOLUME_SHARE = 0.25


@dataclasses.dataclass(frozen=True)
class Node:
    name: str
    host: str
    rack: str
    port: int


@dataclasses.dataclass(frozen=True)
class Plan:
    """The options of the step 'init' describe the fields."""

    hosts: list[str]
    racks: int
    nodes_per_host: int
    disks: int
    trees: int
    buckets: int
    data_size: int
    tenant_iops: int
    generators: int
    seed: int

    def list_nodes(self) -> list[Node]:
        return [Node(f"h{host_index}n{index}", host, f"r{host_index % self.racks}", FIRST_PORT + index)
                for host_index, host in enumerate(self.hosts) for index in range(self.nodes_per_host)]

    def list_host_nodes(self, host: str) -> list[Node]:
        if host not in self.hosts:
            raise BenchmarkError(f"'{host}' is not one of the hosts that the step 'init' was given")
        return [node for node in self.list_nodes() if node.host == host]

    def list_rack_nodes(self, rack: str) -> set[str]:
        return {node.name for node in self.list_nodes() if node.rack == rack}

    def list_tenant_hosts(self) -> list[str]:
        """The failed rack runs no tenants, since their records of the data would be lost with it."""
        return sorted({node.host for node in self.list_nodes() if node.rack != FAILED_RACK})

    def list_volumes(self) -> list[Volume]:
        generator = random.Random(self.seed)
        kinds = ["block"] * self.disks + ["file"] * self.trees + ["bucket"] * self.buckets
        rates = draw_shares(len(kinds), RATE_SIGMA, self.tenant_iops,
                            MAX_VOLUME_SHARE * self.tenant_iops / len(self.hosts), generator)
        sizes = draw_shares(len(kinds), SIZE_SIGMA, self.data_size,
                            MAX_VOLUME_SHARE * self.data_size / len(self.hosts) / self.nodes_per_host, generator)
        return [Volume(f"volume-{index:06}", kind, is_moved=False, seed=generator.getrandbits(63), mean_iops=rate,
                       data_bytes=int(MIN_DATA_BYTES + MIN_DATA_BYTES_PER_IOPS * rate + size))
                for index, (kind, rate, size) in enumerate(zip(kinds, rates, sizes))]

    def list_host_volumes(self, host: str) -> list[Volume]:
        hosts = self.list_tenant_hosts()
        return self.list_volumes()[hosts.index(host)::len(hosts)] if host in hosts else []


def write_plan(plan: Plan, cluster_directory: Path) -> None:
    (cluster_directory / FILE_NAME).write_text(json.dumps(dataclasses.asdict(plan)))


def read_plan(cluster_directory: Path) -> Plan:
    return Plan(**json.loads((cluster_directory / FILE_NAME).read_text()))
