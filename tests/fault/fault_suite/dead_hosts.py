"""Tenants and operators compete for names and list buckets while six hosts in six racks are dead."""

import itertools
import random
import time

import botocore.exceptions

from fault_suite.history import FLEET, NAMES_KEY, OK, REFUSED, UNKNOWN, Operation
from fault_suite.machines import Machines, start_orchestrator
from fault_suite.volume_lifecycle import VolumeLifecycle
from fault_suite.workload import Workload, list_volume_specs, log_progress, map_in_parallel, repeat_until_acknowledged
from harness import wait_until
from harness.dead_hosts import DEAD_HOST_COUNT, FLEET_HOST_COUNT, RACK_COUNT, list_members

TENANT_COUNT = 2
PERMANENT_BUCKET_COUNT = 8
KEPT_BUCKET_COUNT = 3
GATEWAY_RETRY_TIMEOUT = "5s"


def add_options(parser):
    parser.add_argument("--rounds", type=int, default=10, help="how often six hosts fail")
    parser.add_argument("--outage-seconds", type=float, default=5, help="the minimum duration of each failure")


class BucketTenant:
    """Records its buckets as the names of one listing. A name in the history is BUCKET/TENANT."""

    def __init__(self, workload, name):
        self.workload, self.name = workload, name
        key = workload.cluster.run_json("key", "create", "--tenant", name)
        self.client = workload.get_endpoint("bucket", GATEWAY_RETRY_TIMEOUT).create_client(key)
        self.key_volume_name = f"tenant_keys.{name}"
        workload.transient_names.add(self.key_volume_name)

    def record_call(self, action, call, value=None, expected=None):
        operation = Operation(self.name, FLEET, self.name, NAMES_KEY, action, value, time.monotonic(),
                              expected=expected)
        try:
            response = call()
            if operation.is_read():
                operation.value = [f"{bucket['Name']}/{self.name}" for bucket in response["Buckets"]]
        except (botocore.exceptions.ClientError, botocore.exceptions.BotoCoreError) as error:
            operation.detail = str(error)
            is_refused = any(f"({code})" in operation.detail for code in ("BucketAlreadyExists", "SlowDown"))
            operation.outcome = REFUSED if is_refused else UNKNOWN
        operation.end = time.monotonic()
        self.workload.history.operations.append(operation)
        return operation

    def create_bucket(self, name):
        return self.record_call("write", lambda: self.client.create_bucket(Bucket=name), f"{name}/{self.name}")

    def delete_bucket(self, name):
        return self.record_call("write", lambda: self.client.delete_bucket(Bucket=name), None, f"{name}/{self.name}")

    def list_buckets(self, action="read"):
        return self.record_call(action, self.client.list_buckets)

    def run_listings(self):
        while not self.workload.stop_requested.wait(0.1):
            self.list_buckets()


class DeadHosts:
    def __init__(self, machines, workload):
        self.machines, self.workload = machines, workload
        self.generator = random.Random(f"{workload.seed}/dead_hosts")
        self.lifecycle = VolumeLifecycle(workload)
        self.tenants = [BucketTenant(workload, f"tenant{index}") for index in range(TENANT_COUNT)]
        self.permanent_names = [f"permanent{index}" for index in range(PERMANENT_BUCKET_COUNT)]
        for name in self.permanent_names:
            assert self.tenants[0].create_bucket(name).outcome == OK
        workload.transient_names.update(self.permanent_names)

    def run_bucket_commands(self):
        buckets = []
        for index in itertools.count():
            if self.workload.stop_requested.wait(0.2):
                return
            name = f"contested{index}"
            creations = map_in_parallel(lambda tenant: tenant.create_bucket(name), self.tenants)
            buckets += [(tenant, name) for tenant, creation in zip(self.tenants, creations) if creation.outcome == OK]
            if len(buckets) > KEPT_BUCKET_COUNT:
                tenant, name = buckets.pop(self.generator.randrange(len(buckets)))
                tenant.delete_bucket(name)

    def choose_dead_hosts(self):
        """Returns a bucket and six hosts that include its members. Each volume of keys keeps two members."""
        volumes = self.workload.scan_volumes()
        key_members = [list_members(volumes[tenant.key_volume_name]) for tenant in self.tenants]

        def draw_hosts():
            name = self.generator.choice(self.permanent_names)
            hosts = list_members(volumes[name])
            hosts.update(self.generator.sample(self.machines.names, DEAD_HOST_COUNT - len(hosts)))
            racks = {self.machines.nodes[host]["rack"] for host in hosts}
            spares_keys = all(len(members & hosts) < 2 for members in key_members)
            return len(racks) == DEAD_HOST_COUNT and spares_keys and (name, sorted(hosts))

        return wait_until(draw_hosts, "a choice of dead hosts", interval=0)

    def wait_for_commands(self, start):
        """Each tenant must list its buckets, and a bucket and a volume must be created, after `start`."""
        expected = {*((tenant.name, "read") for tenant in self.tenants), (FLEET, "write"), ("any tenant", "write")}

        def list_pending():
            operations = [operation for operation in self.workload.history.operations if operation.kind == FLEET
                          and operation.start > start and operation.outcome == OK and operation.expected is None]
            return list(expected - {(entry.volume if entry.is_read() or entry.volume == FLEET else "any tenant",
                                     entry.action) for entry in operations})

        self.workload.wait_for_volumes(list_pending, "creations and listings with six dead hosts")

    def run_outage(self, index, seconds):
        self.workload.wait_until_redundant()
        hidden_name, names = self.choose_dead_hosts()
        fault, end_fault = self.generator.choice([(self.machines.kill, self.machines.start),
                                                  (self.machines.freeze, self.machines.resume)])
        log_progress(f"{fault.__name__} of {names}, with the members of {hidden_name}")
        start = time.monotonic()
        fault(*names)
        self.lifecycle.record_change(None, f"{hidden_name}/again{index}", "create", hidden_name, "--kind", "bucket")
        time.sleep(seconds)
        self.wait_for_commands(time.monotonic())
        end_fault(*names)
        self.workload.history.add_event("fault", start, time.monotonic(), name=f"six_hosts_{fault.__name__}",
                                        nodes=names)

    def read_back(self):
        for tenant in self.tenants:
            repeat_until_acknowledged(lambda: tenant.list_buckets("read_final"))
        return self.lifecycle.read_back()


def run(cluster, options, history):
    machines = Machines(cluster, FLEET_HOST_COUNT, RACK_COUNT, link_rate=None)
    start_orchestrator(cluster)
    workload = Workload(cluster, list_volume_specs(3), options.seed, history=history, scan_interval=1)
    dead_hosts = DeadHosts(machines, workload)
    workload.final_steps.append(dead_hosts.read_back)
    with workload:
        for function in (dead_hosts.lifecycle.run_commands, dead_hosts.run_bucket_commands,
                         *(tenant.run_listings for tenant in dead_hosts.tenants)):
            workload.start_thread(function)
        for index in range(options.rounds):
            dead_hosts.run_outage(index, options.outage_seconds)
        workload.wait_for_progress()
    return workload.check()
