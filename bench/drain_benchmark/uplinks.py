"""Rack uplinks, added to the router of a throttled local cluster, so that they work with the binary of any commit.

Each rack gets a veth pair inside the router's namespace. Policy routing sends what leaves the rack out of one end, and
what enters it out of the other, and each end has the same FIFO token bucket as a host's link.
"""

import collections
import subprocess

from drain_benchmark.cluster import BenchmarkError, Document

MAC_ADDRESS = "02:66:68:76:00:03"
INGRESS_TABLE = 100
FIRST_EGRESS_TABLE = 1000


def run_batch(namespace: str, program: str, commands: list[str]) -> None:
    result = subprocess.run([program, "-netns", namespace, "-batch", "-"], input="\n".join(commands) + "\n", text=True,
                            capture_output=True, check=False)
    if result.returncode != 0:
        raise BenchmarkError(f"{program} failed in the namespace {namespace}: {result.stderr}")


class RackUplinks:
    def __init__(self, nodes: list[Document]) -> None:
        """`nodes` are the entries of `fhv cluster ps`."""
        self.router = nodes[0]["network_namespace"].rpartition("-")[0] + "-router"
        self.hosts: dict[str, dict[str, str]] = collections.defaultdict(dict)  # By rack and router port: the address.
        for node in nodes:
            port = "port" + node["network_namespace"].rpartition("-n")[2]
            self.hosts[node["rack"]][port] = node["address"].rpartition(":")[0]
        # The gateways are in none of the racks, so their traffic crosses an uplink too.
        commands = [f"rule add priority 3 iif host table {INGRESS_TABLE}"]
        for index, hosts in enumerate(self.hosts.values()):
            inner, outer, egress_table = f"inner{index}", f"outer{index}", FIRST_EGRESS_TABLE + index
            commands += [f"link add {inner} address {MAC_ADDRESS} type veth peer name {outer} address {MAC_ADDRESS}",
                         f"link set {inner} arp off up", f"link set {outer} arp off up",
                         f"route add default dev {inner} table {egress_table}",
                         f"rule add priority 3 iif {outer} table {INGRESS_TABLE}"]
            for port, address in hosts.items():
                commands += [f"route add {address} dev {outer} table {INGRESS_TABLE}",
                             f"route add throw {address} table {egress_table}",
                             f"rule add priority 2 iif {port} table {egress_table}"]
        run_batch(self.router, "ip", commands)

    def set_rates(self, bits_per_second_per_host: float) -> None:
        commands = []
        for index, hosts in enumerate(self.hosts.values()):
            rate = int(bits_per_second_per_host * len(hosts))
            queue = f"root handle 1: tbf rate {rate}bit burst {max(rate // 4000, 4542)} limit {max(rate // 320, 24224)}"
            commands += [f"qdisc replace dev {end}{index} {queue}" for end in ("inner", "outer")]
        run_batch(self.router, "tc", commands)
