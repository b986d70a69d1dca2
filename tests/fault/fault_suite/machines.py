"""Faults of the machines of a local cluster: processes, links and disks."""

import json
import os
import shlex
import signal
import subprocess
import threading

from fault_suite.disks import LoopDisk
from fault_suite.workload import map_in_parallel
from harness import wait_until
from harness.environment import read_process_state

CLIENTS = "clients"  # In a partition: the gateways, the commands and the orchestrator.
FULL_LINK_RATE = "10gbit"
SHARED_QUEUE_SIZES = "burst 4542 limit 24224"  # 3 and 16 frames, as on a node's own slow link.


def start_orchestrator(cluster, *arguments):
    with (cluster.log_directory / "orchestrators.log").open("ab") as log:
        return cluster.spawn("orchestrator", "run", "--listen", "none", *arguments, stdout=log, stderr=log)


def has_exited(pid):
    """The main thread is a zombie before the other threads have closed the files."""
    try:
        return read_process_state(pid) == "Z" and len(os.listdir(f"/proc/{pid}/task")) == 1
    except (FileNotFoundError, ProcessLookupError):
        return True


class Machines:
    """Starts the cluster, with no orchestrator. Partitions need `link_rate`, and disk faults `disk_names`."""

    def __init__(self, cluster, node_count, racks=None, link_rate=FULL_LINK_RATE, disk_names=(), disk_size=1 << 30,
                 arguments=()):
        self.cluster, self.link_rate = cluster, link_rate
        self.refresh_lock = threading.Lock()
        self.names = [f"n{index}" for index in range(node_count)]
        self.disks = {name: LoopDisk(cluster.root / f"{name}.image", cluster.directory / "data" / name, disk_size)
                      for name in disk_names}
        cluster.start_all(node_count, racks, link_rate, arguments=arguments)
        self.refresh_processes()

    def refresh_processes(self):
        with self.refresh_lock:  # An earlier listing must not replace a later one.
            self.nodes = {node["name"]: node for node in self.cluster.run_json("cluster", "ps")["nodes"]}

    def list_others(self, *names):
        return [name for name in [*self.names, CLIENTS] if name not in names]

    def send_signal(self, names, signal_number):
        for name in names:
            os.kill(self.nodes[name]["pid"], signal_number)

    def freeze(self, *names):
        self.send_signal(names, signal.SIGSTOP)
        wait_until(lambda: all(read_process_state(self.nodes[name]["pid"]) == "T" for name in names),
                   f"{names} to stop", interval=0.001)

    def resume(self, *names):
        self.send_signal(names, signal.SIGCONT)

    def kill(self, *names):
        self.send_signal(names, signal.SIGKILL)
        self.wait_for_exit(*names)

    def wait_for_exit(self, *names):
        pids = [self.nodes[name]["pid"] for name in names]
        wait_until(lambda: all(read_process_state(pid) is None or has_exited(pid) for pid in pids),
                   f"the exit of {names}", interval=0.001)

    def start(self, *names):
        for name in names:
            self.cluster.start(name)
        self.refresh_processes()

    def cut_power(self, *names):
        """The nodes stop responding without a TCP reset, and their disks lose what was not synced."""
        self.freeze(*names)
        self.partition(names, self.list_others())
        for name in names:
            self.disks[name].shut_down()
        self.kill(*names)

    def restore_power(self, *names):
        map_in_parallel(LoopDisk.remount, [self.disks[name] for name in names])
        self.heal()
        self.start(*names)

    def run_in_router(self, *command, **options):
        namespace = self.nodes["n0"]["network_namespace"].removesuffix("n0") + "router"
        return subprocess.run(["ip", "netns", "exec", namespace, *command], check=True, text=True,
                              stdout=subprocess.PIPE, **options).stdout

    @staticmethod
    def get_port(name):
        return "host" if name == CLIENTS else f"port{name.removeprefix('n')}"

    def drop_packets(self, senders, receivers):
        self.partition(senders, receivers, is_one_way=True)

    def partition(self, side, other_side, is_one_way=False, replaces_others=False, protocol=None):
        """Adds nftables rules, in one transaction, to the cluster's own router namespace."""
        sets = ["{" + ", ".join(f'"{self.get_port(name)}"' for name in names) + "}" for names in (side, other_side)]
        protocol_match = f"ip protocol {protocol}" if protocol else ""
        rules = [f"iifname {source} oifname {destination} {protocol_match} drop;"
                 for source, destination in ([sets] if is_one_way else [sets, sets[::-1]])]
        chain = f"chain forward {{ type filter hook forward priority 0; {' '.join(rules)} }}"
        flush = "flush ruleset" if replaces_others else ""
        self.run_in_router("nft", "-f", "-", input=f"{flush}\ntable ip faults {{\n{chain}\n}}\n")

    def isolate(self, *names):
        self.partition(names, self.list_others(*names))

    def heal(self):
        self.run_in_router("nft", "flush", "ruleset")

    def throttle(self, names, rate):
        map_in_parallel(lambda name: self.cluster.run("cluster", "throttle", name, rate), names, 8)

    def share_links(self, groups, rate):
        """Passes the traffic of each list of node names through one more FIFO queue of `rate` in each direction."""
        link_commands, queue_commands = [], []
        for index, names in enumerate(groups):
            queue_commands += [f"qdisc add dev {self.get_port(name)} clsact" for name in names]
            for direction in ("ingress", "egress"):
                device = f"{direction}{index}"
                link_commands.append(f"link add {device} up type ifb")
                queue_commands.append(f"qdisc add dev {device} root tbf rate {rate} {SHARED_QUEUE_SIZES}")
                queue_commands += [f"filter add dev {self.get_port(name)} {direction} u32 match u32 0 0 "
                                   f"action mirred egress redirect dev {device}" for name in names]
        self.run_in_router("ip", "-batch", "-", input="\n".join(link_commands) + "\n")
        self.run_in_router("tc", "-batch", "-", input="\n".join(queue_commands) + "\n")

    def remove_shared_links(self):
        commands = [f"qdisc delete dev {self.get_port(name)} clsact\n" for name in self.names]
        self.run_in_router("tc", "-batch", "-", input="".join(commands))

    def read_received_bytes(self, name):
        """Returns the bytes of all Ethernet frames that the router has sent to the node."""
        link = json.loads(self.run_in_router("ip", "-json", "-stats", "link", "show", self.get_port(name)))[0]
        return link["stats64"]["tx"]["bytes"]


class RemoteMachines:
    """Leaves each fault to the shell command `hook`, which gets the step and the node names as arguments."""

    def __init__(self, hook):
        self.hook = hook

    def run_hook(self, *arguments):
        if self.hook:
            subprocess.run(f"{self.hook} {shlex.join(arguments)}", shell=True, check=True, stdout=2)

    def freeze(self, *names):
        assert self.hook, "freezing a node of an existing cluster needs --hook"
        self.run_hook("freeze", *names)

    def resume(self, *names):
        self.run_hook("resume", *names)

    def throttle(self, names, rate):
        self.run_hook("throttle", rate, *names)


def open_machines(cluster, options, link_rate=None):
    if options.cluster:
        return RemoteMachines(options.hook)
    return Machines(cluster, options.nodes, options.racks, link_rate)
