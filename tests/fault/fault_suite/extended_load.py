"""The load of `--all-operations`: further tenants of each volume, further commands, and faults of their mounts."""

import collections
import functools
import itertools
import math
import random
import signal
import time

from fault_suite.agents import AgentLauncher
from fault_suite.exclusive_attachment import ExclusiveAttachment
from fault_suite.extended_tenant import SharedState
from fault_suite.metadata_tenants import AllocationTenant, InodeTenant, StatTenant
from fault_suite.object_tenant import ObjectTenant
from fault_suite.secret_rotation import SecretRotation
from fault_suite.tree_tenant import LinuxNfsTenant, MountTenant
from fault_suite.volume_lifecycle import VolumeLifecycle
from fault_suite.workload import RETRY_TIMEOUTS, repeat_until_acknowledged, restart_server

SESSION_TIMEOUT_SECONDS = 2
MOUNT_FAULT_INTERVAL_SECONDS = 6
NFS_DISCONNECTION_PROBABILITY = 0.05


class ExtendedLoad:
    """Create it before any fault or move."""

    def __init__(self, workload, uses_linux_nfs):
        self.workload = workload
        self.launcher = AgentLauncher(workload.cluster)
        self.mount_tenants = []
        self.tenants = {}  # The last one of each volume has a retrying gateway.
        for name, clients in workload.clients.items():
            if clients[0].kind != "block":
                create = self.create_mount_tenants if clients[0].kind == "file" else self.create_object_tenants
                self.tenants[name] = create(name, SharedState())
                for call in self.tenants[name][-1].list_setup_calls():
                    repeat_until_acknowledged(call)
        self.metadata_tenants = [tenant for name in workload.active_names
                                 for tenant in self.create_metadata_tenants(name)]
        if uses_linux_nfs:
            self.add_linux_tenants()

    def create_mount_tenants(self, name, shared_state):
        mapped_keys = [f"mapped-{index}" for index in range(len(RETRY_TIMEOUTS))]
        for index, retry_timeout in enumerate(RETRY_TIMEOUTS):
            mount = self.workload.cluster.start_mount(name, "--retry-timeout", retry_timeout,
                                                      "--session-timeout", f"{SESSION_TIMEOUT_SECONDS}s")
            self.mount_tenants.append(MountTenant(mount, mapped_keys, index, shared_state, self.workload.history,
                                                  f"mount{index}", name, self.launcher.start_local_agent()))
        return self.mount_tenants[-len(RETRY_TIMEOUTS):]

    def create_object_tenants(self, name, shared_state):
        key = self.workload.access_keys[name]
        return [ObjectTenant(shared_state, self.workload.history, f"object{index}", name,
                             self.workload.get_endpoint("bucket", retry_timeout).create_client(key))
                for index, retry_timeout in enumerate(RETRY_TIMEOUTS)]

    def create_metadata_tenants(self, name):
        workload, clients = self.workload, self.workload.clients[name]
        if clients[0].kind == "block":
            return [AllocationTenant(workload.choose_key, workload.history, "map", name,
                                     workload.get_endpoint("block", RETRY_TIMEOUTS[-1]))]
        mounts = [client.mount for client in clients if client.kind == "file"]
        stat_keys = [f"stat-{index}" for index in range(len(mounts))]
        tenants = []
        for index, mount in enumerate(mounts):
            (mounts[-1].path / stat_keys[index]).touch()
            tenants += [InodeTenant(workload.history, f"inode{index}", name, mount),
                        StatTenant(stat_keys, index, workload.history, f"stat{index}", name, mount)]
        for tenant in tenants:
            repeat_until_acknowledged(lambda: tenant.write(tenant.own_key))
        return tenants

    def add_linux_tenants(self):
        exports = [(name, tenant.gateway) for name, tenants in self.workload.nfs_tenants.items() for tenant in tenants]
        for index, ((name, _), (agent, path)) in enumerate(zip(exports, self.launcher.start_guest_agents(exports))):
            self.tenants[name].insert(0, LinuxNfsTenant(self.workload.choose_key, self.tenants[name][-1].shared_state,
                                                        self.workload.history, f"linux{index}", name, agent, path))

    def run_tenant(self, tenant):
        generator = random.Random(f"{self.workload.seed}/{tenant.volume}/{tenant.name}")
        while not self.workload.stop_requested.wait(generator.uniform(0, 2 * self.workload.interval)):
            tenant.run_step(generator)

    def inject_mount_faults(self):
        """A mount that is frozen beyond its session's timeout loses its locks, and wakes with requests buffered."""
        generator = random.Random(f"{self.workload.seed}/mounts")
        while not self.workload.stop_requested.wait(generator.uniform(0, MOUNT_FAULT_INTERVAL_SECONDS)):
            tenant, is_crash = generator.choice(self.mount_tenants), generator.random() < 0.3
            tenant.has_mount_state.wait(generator.choice([0, 3, 3]))
            time.sleep(generator.uniform(0, 0.05))
            mount, start = tenant.mount, time.monotonic()
            if is_crash:
                tenant.last_kill_time = math.inf
                mount.kill()
                tenant.last_kill_time = time.monotonic()
                restart_server(mount, exit_statuses=(1, 3))  # Status 1: the volume's nodes are unresponsive.
            else:
                mount.process.send_signal(signal.SIGSTOP)
                time.sleep(generator.uniform(0.5, 2) * SESSION_TIMEOUT_SECONDS)
                mount.process.send_signal(signal.SIGCONT)
            self.workload.history.add_event("mount_crash" if is_crash else "mount_freeze", start, time.monotonic())

    def start(self):
        for tenants in self.workload.nfs_tenants.values():
            tenants[-1].disconnection_probability = NFS_DISCONNECTION_PROBABILITY
        ExclusiveAttachment(self.workload).start()
        lifecycle = VolumeLifecycle(self.workload)
        self.workload.start_thread(lifecycle.run_commands)
        for tenant in itertools.chain(self.metadata_tenants, *self.tenants.values()):
            self.workload.start_thread(self.run_tenant, tenant)
        if self.mount_tenants:
            self.workload.start_thread(self.inject_mount_faults)
        bucket_clients = {name: self.workload.clients.get(name, []) + self.tenants.get(name, [])
                          + self.workload.bucket_clients[name] for name in self.workload.access_keys}
        self.workload.start_thread(SecretRotation(self.workload, bucket_clients).run_rotations)
        self.workload.final_steps += [self.read_back, lifecycle.read_back]

    def read_back(self):
        """Reads each key for the last time. Returns a part of the report."""
        step_counts = collections.defaultdict(collections.Counter)
        for tenants in self.tenants.values():
            reader = tenants[-1]
            keys = reader.list_register_keys() + reader.list_claim_keys()
            for call in [functools.partial(reader.read_names, action="read_final"), *reader.list_final_calls(),
                         *(functools.partial(reader.read, key, "read_final") for key in keys)]:
                repeat_until_acknowledged(call)
            for tenant in tenants:
                step_counts[type(tenant).__name__] += tenant.step_counts
        for tenant in self.metadata_tenants:
            if tenant.kind == "file":
                repeat_until_acknowledged(lambda: tenant.read(tenant.own_key, "read_final"))
            tenant.close()
        return {"answered_steps": step_counts}
