"""What S2 and S3 share: a rack whose volumes have data and tenants."""

from fault_suite.sharded_disks import list_sharded_specs
from fault_suite.workload import FLEET_KINDS, Workload, list_shards, list_volume_specs


def add_rack_options(parser, node_count, rack_count, move_count):
    parser.add_argument("--nodes", type=int, default=node_count, help="the number of local nodes")
    parser.add_argument("--racks", type=int, default=rack_count, help="the number of local racks")
    parser.add_argument("--rack", default="r0", help="the rack to drain; it is uncordoned afterwards")
    parser.add_argument("--moves", type=int, default=move_count, help="the volumes with data that the rack owns")
    parser.add_argument("--keys", type=int, default=32, help="their blocks, files or objects, of 12 KiB on average")
    parser.add_argument("--tenants", type=int, default=40, help="how many of them have I/O throughout")
    parser.add_argument("--timeout", type=float, default=900, help="seconds, for each phase")


class Rack:
    def __init__(self, cluster, name):
        self.cluster, self.name = cluster, name
        self.node_names = [node["name"] for node in self.list_nodes() if node["rack"] == name]
        assert self.node_names, f"rack {name} has no node"

    def list_nodes(self):
        return self.cluster.run_json("node", "list")["nodes"]

    def sum_field(self, field):
        return sum(node[field] or 0 for node in self.list_nodes())

    def count_roles(self):
        """A node that does not answer counts as infinitely many."""
        return sum(node[f"{role}_count"] if node["reachable"] else float("inf") for node in self.list_nodes()
                   if node["rack"] == self.name for role in ("owner", "mirror", "witness"))

    def list_moves(self):
        return self.cluster.run_json("move", "list")["moves"]

    def sum_allocated_bytes(self, volumes):
        return sum(shard["allocated_bytes"] for volume in volumes.values() for shard in list_shards(volume)
                   for role in ("owner", "mirror") if shard[role] in self.node_names)

    def create_workload(self, options, history):
        specs = list_volume_specs(options.moves, FLEET_KINDS, f"{options.name}-{options.seed}")
        for index, spec in enumerate(specs):
            spec["owner"] = self.node_names[index % len(self.node_names)]
        specs = list_sharded_specs(options, options.keys, owner_names=self.node_names) + specs
        return Workload(self.cluster, specs, options.seed, options.keys, interval=0.5, retry_timeouts=("600s",),
                        history=history, tenant_count=options.tenants, scan_interval=2)

    def uncordon(self):
        for name in self.node_names:
            self.cluster.run("node", "uncordon", name)
