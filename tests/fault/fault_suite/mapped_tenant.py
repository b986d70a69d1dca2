"""The load of `--map`: direct I/O on the kernel devices of a guest, whose `fhv map` servers are killed repeatedly."""

import errno
import json
import random
import time

from fault_suite.agents import AgentLauncher
from fault_suite.clients import FIRST_LARGE_KEY, BlockClient, Client, get_offset, get_size
from fault_suite.history import DEVICE_CLIENT, FAILED, UNKNOWN
from fault_suite.workload import RETRY_TIMEOUTS
from harness.client_host import ClientHost
from harness.guest import HOST_ADDRESS

MAX_CRASH_INTERVAL_SECONDS = 30


class MappedClient(Client):
    kind = "block"
    error_types = OSError

    def __init__(self, history, volume, agent, device):
        super().__init__(history, DEVICE_CLIENT, volume)
        self.agent, self.device = agent, device

    def classify_error(self, error, _is_sent):
        return UNKNOWN if error.errno == errno.EIO else FAILED

    def read_bytes(self, key):
        return BlockClient.drop_zeros(self.agent.call("read_direct", self.device, str(get_offset(key)), get_size(key)))

    def write_bytes(self, key, data):
        self.agent.call("write_direct", self.device, str(get_offset(key)), data=data)


def crash_servers(workload, host):
    generator = random.Random(f"{workload.seed}/devices")
    while not workload.stop_requested.wait(generator.uniform(0, MAX_CRASH_INTERVAL_SECONDS)):
        device = generator.choice(json.loads(host.run("fhv device list --json"))["devices"])
        if device["server_pid"]:
            start = time.monotonic()
            host.run(f"kill -KILL {device['server_pid']}", expected_status=None)
            workload.history.add_event("device_server_crash", start, time.monotonic(), volume=device["name"])


def start_mapped_tenants(workload):
    """Call it while no fault persists. The kernel may divide a large key into several requests, so it gets none."""
    launcher = AgentLauncher(workload.cluster)
    host = ClientHost(workload.cluster, programs=[launcher.program])
    workload.cluster.processes += [host.guest.process, host.file_server]
    host.run(f"ip route add default via {HOST_ADDRESS}")
    keys = [key for key in workload.keys if int(key) < FIRST_LARGE_KEY]
    for name in workload.active_names:
        if workload.clients[name][0].kind == "block":
            device = host.run(f"fhv map {name} --retry-timeout {RETRY_TIMEOUTS[-1]}")
            host.run(f"{launcher.program.name} {HOST_ADDRESS} {launcher.port} >/dev/null 2>&1 &")
            client = MappedClient(workload.history, name, launcher.accept_agent(), device)
            workload.start_thread(workload.run_tenant, client, keys)
    workload.start_thread(crash_servers, workload, host)
