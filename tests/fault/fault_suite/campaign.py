"""Injects seeded random faults into a local cluster while tenants do I/O and volumes move. Needs root."""

import concurrent.futures
import contextlib
import random
import signal
import threading
import time

from fault_suite.heavy_load import add_load_options, create_workload, start_load
from fault_suite.history import DESTRUCTIVE_FAULTS
from fault_suite.machines import CLIENTS, FULL_LINK_RATE, Machines, start_orchestrator
from fault_suite.workload import RETRY_TIMEOUTS, list_volume_specs, log_progress, repeat_until_success, restart_server

GRACE = "3s"
# The other members must restore I/O while one of these persists.
MASKED_FAULTS = ("kill", "freeze", "isolate", "drop_inbound", "drop_outbound", "cut_link", "power_loss", "failed_fsync",
                 "hung_disk", "cut_clients")
# These last SLOW_FAULT_SECONDS longer, in which the orchestrator can mark the host and its copies leave it.
SLOW_FAULTS = ("slow_disk", "slow_link", "slow_cpu")
FAULTS = (*MASKED_FAULTS, *DESTRUCTIVE_FAULTS, "full_disk", "split", "double_power_loss", "total_power_loss",
          "gateway_restart", "gateway_freeze", "orchestrator_restart", *SLOW_FAULTS)
# With --compound, one of these begins and ends during another. The outer fault has the first two nodes.
COMPOUND_FAULTS = (*MASKED_FAULTS, "full_disk", "double_power_loss", "gateway_freeze", "orchestrator_restart")
# These stop every node, or need an answer of every other one.
FLEET_FAULTS = ("total_power_loss", "retire", "retire_frozen")
FAULT_SECONDS = (0, 0.3, 1, 2.5, 4)
SLOW_FAULT_SECONDS = 8
SLOW_LINK_RATE = "20mbit"
STALL_SECONDS, STALL_INTERVAL_SECONDS = 0.19, 0.01


def repeat_stalls(inject_stall):
    """Yields once, while a thread repeats the fault of the generator function `inject_stall`."""
    has_ended = threading.Event()

    def run_stalls():
        while not has_ended.wait(STALL_INTERVAL_SECONDS):
            with contextlib.contextmanager(inject_stall)():
                has_ended.wait(STALL_SECONDS)

    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        stalls = executor.submit(run_stalls)
        try:
            yield
        finally:
            has_ended.set()
            stalls.result()


class Campaign:
    """Each inject_ method is a generator that yields once, while its fault persists."""

    def __init__(self, machines, workload, is_compound=False):
        self.machines, self.workload, self.is_compound = machines, workload, is_compound
        self.generator = random.Random(workload.seed)
        self.orchestrator = start_orchestrator(machines.cluster, "--grace", GRACE)
        self.reserved_names, self.reservation_changed = set(), threading.Condition()

    @contextlib.contextmanager
    def reserve_nodes(self, names):
        """Keeps a fault and an erasure from stopping or starting the same node at once."""
        with self.reservation_changed:
            self.reservation_changed.wait_for(lambda: self.reserved_names.isdisjoint(names))
            self.reserved_names.update(names)
        try:
            yield
        finally:
            with self.reservation_changed:
                self.reserved_names.difference_update(names)
                self.reservation_changed.notify_all()

    def erase_nodes(self, names):
        """Runs beside the faults of the other nodes."""
        with self.reserve_nodes(names):
            start = time.monotonic()
            self.machines.kill(*names)
            for name in names:
                self.machines.disks[name].erase()
            self.machines.start(*names)
            self.workload.history.add_event("fault", start, time.monotonic(), name="rack_erasure", nodes=names)

    def inject_kill(self, names):
        self.machines.kill(names[0])
        yield
        self.machines.start(names[0])

    def inject_freeze(self, names):
        self.machines.freeze(names[0])
        yield
        self.machines.resume(names[0])

    def hold_partition(self, side, other_side, is_one_way=False):
        self.machines.partition(side, other_side, is_one_way)
        yield
        self.machines.heal()

    def inject_isolate(self, names):
        return self.hold_partition(names[:1], self.machines.list_others(names[0]))

    def inject_drop_inbound(self, names):
        return self.hold_partition(self.machines.list_others(names[0]), names[:1], is_one_way=True)

    def inject_drop_outbound(self, names):
        return self.hold_partition(names[:1], names[1:], is_one_way=True)

    def inject_cut_link(self, names):
        return self.hold_partition(names[:1], names[1:2])

    def inject_cut_clients(self, names):
        return self.hold_partition(names[:1], [CLIENTS])

    def inject_split(self, names):
        return self.hold_partition(names[:len(names) // 2], names[len(names) // 2:])

    def hold_power_loss(self, names):
        self.machines.cut_power(*names)
        yield
        self.machines.restore_power(*names)

    def inject_power_loss(self, names):
        return self.hold_power_loss(names[:1])

    def inject_double_power_loss(self, names):
        return self.hold_power_loss(names[:2])

    def inject_total_power_loss(self, names):
        return self.hold_power_loss(names)

    def inject_failed_fsync(self, names):
        self.machines.disks[names[0]].shut_down()
        yield
        self.machines.cluster.run("cluster", "stop", names[0])  # A node that has not written since still runs.
        self.machines.restore_power(names[0])

    def inject_hung_disk(self, names):
        with self.machines.disks[names[0]].freeze():
            yield

    def inject_slow_disk(self, names):
        return repeat_stalls(lambda: self.inject_hung_disk(names))

    def inject_slow_cpu(self, names):
        return repeat_stalls(lambda: self.inject_freeze(names))

    def inject_slow_link(self, names):
        self.machines.throttle(names[:1], SLOW_LINK_RATE)
        yield
        self.machines.throttle(names[:1], self.machines.link_rate)

    def inject_full_disk(self, names):
        self.machines.disks[names[0]].fill()
        yield
        self.machines.disks[names[0]].free_space()

    def inject_old_disk(self, names):
        self.machines.kill(names[0])
        self.machines.disks[names[0]].save_snapshot()
        self.machines.start(names[0])
        self.workload.wait_until_redundant()
        yield
        self.machines.kill(names[0])
        self.machines.disks[names[0]].restore_snapshot()
        self.machines.start(names[0])

    def inject_empty_disk(self, names):
        self.machines.kill(names[0])
        self.machines.disks[names[0]].erase()
        yield
        self.machines.start(names[0])

    def inject_retire(self, names):
        self.machines.kill(names[0])
        yield
        self.machines.cluster.run("node", "retire", names[0], "--powered-off")
        self.machines.disks[names[0]].erase()
        self.machines.start(names[0])

    def inject_retire_frozen(self, names):
        """The retired node resumes with its memory, its sockets and its disk."""
        self.machines.freeze(names[0])
        repeat_until_success(self.machines.cluster, "node", "retire", names[0], "--powered-off")
        self.machines.resume(names[0])
        yield
        self.machines.cluster.run("cluster", "stop", names[0])
        self.machines.disks[names[0]].erase()
        self.machines.start(names[0])

    def inject_gateway_freeze(self, _names):
        """Freezes the NBD gateway that retries, in whose sockets AbandoningBlockTenant then leaves writes."""
        process = self.workload.get_endpoint("block", RETRY_TIMEOUTS[-1]).process
        process.send_signal(signal.SIGSTOP)
        yield
        process.send_signal(signal.SIGCONT)

    def inject_gateway_restart(self, _names):
        servers = self.generator.sample(self.workload.servers, len(self.workload.servers) // 2)
        for server in servers:
            server.kill()
        yield
        for server in servers:
            restart_server(server)

    def inject_orchestrator_restart(self, _names):
        self.orchestrator.kill()
        yield
        self.orchestrator = start_orchestrator(self.machines.cluster, "--grace", GRACE)

    @contextlib.contextmanager
    def hold_fault(self, fault, names):
        with self.reserve_nodes(names if fault in FLEET_FAULTS else names[:2]):
            start = time.monotonic()
            with contextlib.contextmanager(getattr(self, f"inject_{fault}"))(names):
                yield
        self.workload.history.add_event("fault", start, time.monotonic(), name=fault, nodes=names)

    def run_inner_fault(self, outer_fault, names):
        fault = self.generator.choice([other for other in COMPOUND_FAULTS if other != outer_fault])
        seconds = self.generator.choice(FAULT_SECONDS)
        log_progress(f"meanwhile {fault} of {names[0]} for {seconds} s")
        with self.hold_fault(fault, names):
            time.sleep(seconds)

    def run_fault(self, fault):
        """Half of the faults occur while the cluster still recovers from the previous one.

        Every volume has two copies before and after one that destroys a copy.
        """
        names = self.generator.sample(self.machines.names, len(self.machines.names))
        seconds = self.generator.choice(FAULT_SECONDS) + (SLOW_FAULT_SECONDS if fault in SLOW_FAULTS else 0)
        starts_redundant = self.generator.random() < 0.5 or fault in DESTRUCTIVE_FAULTS
        if starts_redundant:
            self.workload.wait_until_redundant()
        log_progress(f"{fault} of {names[0]} for {seconds} s; {starts_redundant=}")
        with self.hold_fault(fault, names):
            time.sleep(seconds)
            if starts_redundant and fault in (*MASKED_FAULTS, *SLOW_FAULTS):
                self.workload.wait_for_progress()
            if self.is_compound and fault in (*COMPOUND_FAULTS, *SLOW_FAULTS):
                self.run_inner_fault(fault, names[2:])
        if fault in DESTRUCTIVE_FAULTS:
            self.workload.wait_until_redundant()
        time.sleep(self.generator.uniform(0, 1))


def add_options(parser):
    parser.add_argument("--nodes", type=int, default=7, help="the number of nodes")
    parser.add_argument("--volumes", type=int, default=12, help="the number of volumes, of all three kinds")
    parser.add_argument("--rounds", type=int, default=5, help="how often each fault is injected")
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS, help="the faults to inject")
    parser.add_argument("--compound", action="store_true",
                        help="inject a second fault, on other nodes, during each fault that destroys no disk")
    parser.add_argument("--erase-drained", action="store_true",
                        help="erase the disks of each --drain-rack as soon as its drain has succeeded")
    parser.add_argument("--racks", type=int, help="the number of racks")
    parser.add_argument("--link-rate", default=FULL_LINK_RATE, help="the rate of each node's link")
    add_load_options(parser)


def run(cluster, options, history):
    machines = Machines(cluster, options.nodes, options.racks, options.link_rate,
                        disk_names=[f"n{index}" for index in range(options.nodes)],
                        arguments=["--backfill-grace", GRACE])
    workload = create_workload(cluster, list_volume_specs(options.volumes), options, history, key_count=64,
                               interval=0.004 * options.volumes)
    campaign = Campaign(machines, workload, options.compound)
    with workload:
        start_load(workload, options, operator_count=3,
                   erase_nodes=campaign.erase_nodes if options.erase_drained else None)
        for _ in range(options.rounds):
            for fault in campaign.generator.sample(options.faults, len(options.faults)):
                campaign.run_fault(fault)
        workload.wait_for_progress()
    return workload.check()
