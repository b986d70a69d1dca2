"""Tenants and a scanner that record a History on a running cluster."""

import collections
import concurrent.futures
import contextlib
import itertools
import json
import random
import shutil
import sys
import threading
import time
from pathlib import Path

from fault_suite.checker import check_history
from fault_suite.clients import FIRST_LARGE_KEY, BlockClient, BucketClient, FileClient
from fault_suite.history import CHAIN_KEY, CONFLICT, EMPTY, LOG_KEY, OK, History
from fault_suite.nfs_tenant import NfsTenant
from fault_suite.split_load import SPLIT_SHARD_SIZE, run_split_load
from fault_suite.version_load import VERSIONED_PREFIX, VersionLoad
from harness import Cluster, wait_until
from harness.s3 import S3Endpoint

KINDS = ("block", "file", "bucket")
FLEET_KINDS = KINDS + ("block",) * 9
HOT_KEY_COUNT = 4
MAX_ROOT_OBJECT_SIZE = 128 << 10  # Only larger objects go to the data shards of a bucket.
RECOVERY_TIMEOUT_SECONDS = 240
COMMAND_TIMEOUT_SECONDS = 900
# One gateway of each kind passes refusals on, and the other retries.
RETRY_TIMEOUTS = ("0", "120s")
GATEWAY_ARGUMENTS = {"block": ("nbd", "--threads", 2), "file": ("nfs",)}
START_TIME = time.monotonic()


def log_progress(message):
    print(f"[{time.monotonic() - START_TIME:6.1f} s] {message}", file=sys.stderr, flush=True)


def map_in_parallel(function, items, thread_count=32):
    with concurrent.futures.ThreadPoolExecutor(thread_count) as executor:
        return list(executor.map(function, items))


def open_existing_cluster(directory, binary=None):
    """Returns a Cluster whose nodes run elsewhere. Closing it stops only its gateways and commands."""
    cluster = Cluster(binary=binary)
    for name in ("cluster.toml", "credential.toml", "cluster.secret"):
        shutil.copy2(Path(directory) / name, cluster.directory)
    return cluster


def try_start(server, exit_statuses):
    try:
        return server.start()
    except AssertionError:
        if server.process.poll() not in exit_statuses:
            raise
        return None


def restart_server(server, exit_statuses=(3,)):
    """A mount without --retry-timeout exits with status 3 if its tree is not attached at that moment."""
    wait_until(lambda: try_start(server, exit_statuses), f"the start of {server.arguments}", RECOVERY_TIMEOUT_SECONDS)


def repeat_until_success(cluster, *arguments):
    wait_until(lambda: cluster.run(*arguments, expected_status=None, timeout=COMMAND_TIMEOUT_SECONDS).returncode == 0,
               f"fhv {' '.join(arguments)}", COMMAND_TIMEOUT_SECONDS, interval=1)


def repeat_until_acknowledged(call):
    """Returns the first Operation of `call` whose outcome is OK."""
    return wait_until(lambda: (operation := call()).outcome == OK and operation, "a request outside the load",
                      RECOVERY_TIMEOUT_SECONDS)


def list_volume_specs(count, kinds=KINDS, prefix="volume", **fields):
    return [{"name": f"{prefix}-{index}", "kind": kinds[index % len(kinds)], **fields} for index in range(count)]


def create_volumes(cluster, specs):
    if not specs:
        return
    path = cluster.root / "volumes.jsonl"
    path.write_text("".join(json.dumps({"size": "1G", **spec}) + "\n" for spec in specs))
    cluster.run("volume", "create", "--from", path, timeout=900)


def list_shards(volume):
    """The root comes first. Release 0.2 reports no shards."""
    return volume.get("shards", [volume])


def is_redundant(volume):
    return volume and all(shard["state"] == "attached" and shard["witness_confirmed"]
                          and shard["authoritative"] == [shard["owner"]]
                          and {shard["owner"], shard["mirror"]} <= set(shard["complete_copies"])
                          for shard in list_shards(volume))


class Workload:
    """Creates and fills the volumes of `specs`. Keys are 512 bytes to 64 KiB, and large keys up to 3 MB.

    Inside `with`, which may be repeated, the first `tenant_count` volumes have one tenant thread per retry timeout and
    protocol, which pauses for a mean of `interval` seconds between requests.
    """

    def __init__(self, cluster, specs, seed=0, key_count=32, interval=0.02, retry_timeouts=RETRY_TIMEOUTS,
                 history=None, tenant_count=None, scan_interval=0.2, large_key_count=0):
        self.cluster, self.seed, self.interval = cluster, seed, interval
        self.history = history or History()
        self.keys = [str(index) for index in range(key_count)]
        self.keys += [str(FIRST_LARGE_KEY + index) for index in range(large_key_count)]
        self.has_large_keys = large_key_count > 0
        self.volumes = {}
        self.servers = []
        self.stop_requested = threading.Event()
        self.threads, self.thread_errors = [], []
        self.success_times = {}
        self.endpoints, self.access_keys = {}, {}
        self.bucket_clients = collections.defaultdict(list)  # Besides `clients`, for the rotation of their keys.
        self.transient_names = set()  # Further volumes, which need not exist.
        self.retry_timeouts = retry_timeouts
        self.has_sharded_disks = any(spec["kind"] == "block" and "shard_size" in spec for spec in specs)
        self.has_sharded_trees = any(spec["kind"] == "file" and "shard_size" in spec for spec in specs)
        self.split_names = [spec["name"] for spec in specs
                            if spec["kind"] == "bucket" and spec.get("shard_size") == SPLIT_SHARD_SIZE]
        self.final_steps = []  # Each runs during `check`, and returns a part of the report.
        create_volumes(cluster, specs)
        self.clients = {spec["name"]: self.create_clients(spec, retry_timeouts) for spec in specs}
        self.scan_interval = scan_interval
        self.active_names = list(self.clients)[:tenant_count]
        self.nfs_tenants = {name: self.create_nfs_tenants(name, retry_timeouts) for name in self.active_names
                            if self.clients[name][0].kind == "file"}
        # Each key is deleted at most once, which keeps EMPTY a distinct value.
        self.deletable_keys = {client: self.keys[index::len(clients)] for clients in self.clients.values()
                               for index, client in enumerate(clients)}
        self.version_loads = [VersionLoad(self, client) for name, clients in self.clients.items() for client in clients
                              if name.startswith(VERSIONED_PREFIX)]
        for load in self.version_loads[len(retry_timeouts) - 1::len(retry_timeouts)]:
            load.call("put_bucket_versioning", VersioningConfiguration={"Status": "Enabled"})
            self.final_steps.append(load.read_back)
        map_in_parallel(self.fill_volume, self.clients)

    def get_endpoint(self, kind, retry_timeout):
        if (kind, retry_timeout) not in self.endpoints:
            arguments = ("--retry-timeout", retry_timeout)
            if kind == "bucket":
                endpoint = S3Endpoint(self.cluster, *arguments)
            else:
                endpoint = self.cluster.start_gateway(*GATEWAY_ARGUMENTS[kind], *arguments)
            self.servers.append(endpoint.gateway if kind == "bucket" else endpoint)
            self.endpoints[kind, retry_timeout] = endpoint
        return self.endpoints[kind, retry_timeout]

    def create_clients(self, spec, retry_timeouts):
        name, kind = spec["name"], spec["kind"]
        if kind == "bucket":
            key = self.access_keys[name] = self.cluster.run_json("key", "create", "--volume", name)
        clients = []
        for index, retry_timeout in enumerate(retry_timeouts):
            identity = (self.history, f"c{index}", name)
            if kind == "block":
                clients.append(BlockClient(*identity, self.get_endpoint(kind, retry_timeout)))
            elif kind == "bucket":
                clients.append(BucketClient(*identity, self.get_endpoint(kind, retry_timeout).create_client(key)))
                clients[-1].has_shards = "shard_size" in spec
                has_small_objects = name in self.split_names and not name.startswith(VERSIONED_PREFIX)
                if clients[-1].has_shards and not has_small_objects and not self.has_large_keys:
                    clients[-1].value_padding = MAX_ROOT_OBJECT_SIZE
            else:
                self.servers.append(self.cluster.start_mount(name, "--retry-timeout", retry_timeout))
                clients.append(FileClient(*identity, self.servers[-1]))
        return clients

    def add_bucket_client(self, client_type, client_name, name):
        """Returns a retrying client of a bucket that is not in `clients`."""
        if name not in self.access_keys:
            self.access_keys[name] = self.cluster.run_json("key", "create", "--volume", name)
        s3_client = self.get_endpoint("bucket", RETRY_TIMEOUTS[-1]).create_client(self.access_keys[name])
        self.bucket_clients[name].append(client_type(self.history, client_name, name, s3_client))
        return self.bucket_clients[name][-1]

    def create_nfs_tenants(self, name, retry_timeouts):
        self.cluster.run("export", "set", name, "127.0.0.1,no_root_squash")
        return [NfsTenant(self.history, f"nfs{index}", name, self.get_endpoint("file", retry_timeout))
                for index, retry_timeout in enumerate(retry_timeouts)]

    def list_tenants(self, name):
        return self.clients[name] + self.nfs_tenants.get(name, [])

    def list_clients_without_retries(self, name):
        return [client for client, retry_timeout in zip(self.list_tenants(name), itertools.cycle(self.retry_timeouts))
                if retry_timeout == "0"]

    def fill_volume(self, name):
        for client, key in self.list_keys(name):
            wait_until(lambda: (client.append() if key == LOG_KEY else client.write(key)).outcome == OK,
                       f"the first write of key {key} of {name}", RECOVERY_TIMEOUT_SECONDS)

    def list_keys(self, name):
        """Returns each key of the volume with a client that can access it."""
        client = self.clients[name][-1]
        keys = self.keys + {"block": [], "file": [LOG_KEY], "bucket": [CHAIN_KEY]}[client.kind]
        name_keys = [(tenant, tenant.name_key) for tenant in self.nfs_tenants.get(name, [])]
        return [(client, key) for key in keys] + name_keys

    def choose_key(self, generator, keys=None):
        """Half of the requests contend for a few keys. The others are seldom rewritten, so a lost write stays lost."""
        return generator.choice(self.keys[:HOT_KEY_COUNT] if generator.random() < 0.5 else keys or self.keys)

    def execute_random_operation(self, client, generator, keys, deletable_keys):
        key = self.choose_key(generator, keys)
        choice = generator.random()
        if choice < 0.3 and isinstance(client, NfsTenant):
            return client.write(client.name_key)
        if choice < 0.3 and client.kind == "file":
            return client.append() if choice < 0.25 else client.read(LOG_KEY)
        if choice < 0.3 and client.kind == "bucket":
            read = client.read(CHAIN_KEY)
            return client.swap(read.value) if read.outcome == OK else read
        if choice > 0.98 and deletable_keys:
            return client.write(deletable_keys.pop(), EMPTY)
        return client.read(key) if generator.random() < 0.45 else client.write(key)

    def run_tenant(self, client, keys=None):
        generator = random.Random(f"{self.seed}/{client.volume}/{client.name}/{client.create_value()}")
        deletable_keys = self.deletable_keys.get(client, [])
        generator.shuffle(deletable_keys)
        while not self.stop_requested.wait(generator.uniform(0, 2 * self.interval)):
            operation = self.execute_random_operation(client, generator, keys, deletable_keys)
            if operation.outcome == OK and not operation.is_read():
                self.success_times[client.volume, type(client)] = operation.start

    def scan_volumes(self):
        start = time.monotonic()
        scan = self.cluster.scan()
        volumes = {volume["name"]: volume for volume in scan["volumes"]}
        shards = {f"{name}#{shard['index']}" if index else name: shard
                  for name, volume in volumes.items() for index, shard in enumerate(list_shards(volume))
                  if name in self.clients or len(shard["authoritative"]) > 1}
        ownerships = {name: [shard["generation"], shard["owner"], shard["authoritative"]]
                      for name, shard in shards.items()}
        self.history.add_event("scan", start, time.monotonic(), unreachable=len(scan["unreachable"]),
                               volumes=ownerships,
                               detached=[name for name, shard in shards.items() if shard["state"] == "detached"])
        self.volumes = volumes
        return volumes

    def record_command(self, name, *arguments):
        """Runs `fhv *arguments`, which a fault may make fail, and adds the event NAME_done or NAME_not_done."""
        start = time.monotonic()
        result = self.cluster.run(*arguments, expected_status=None, timeout=900)
        self.history.add_event(f"{name}_done" if result.returncode == 0 else f"{name}_not_done", start,
                               time.monotonic(), arguments=arguments, detail=result.stderr[-1000:])
        return result.returncode == 0

    def run_scanner(self):
        while not self.stop_requested.wait(self.scan_interval):
            self.scan_volumes()

    def start_thread(self, function, *arguments):
        """Runs `function`, which must return once stop_requested is set. Its exception fails the run."""
        def run_function():
            try:
                function(*arguments)
            except Exception as error:
                self.thread_errors.append(error)

        self.threads.append(threading.Thread(target=run_function, daemon=True))
        self.threads[-1].start()

    def __enter__(self):
        self.stop_requested.clear()
        self.scan_volumes()
        self.start_thread(self.run_scanner)
        for name in self.split_names:
            if not name.startswith(VERSIONED_PREFIX):
                self.start_thread(run_split_load, self, name)
        for load in self.version_loads:
            self.start_thread(load.run)
        for name in self.active_names:
            for client in self.list_tenants(name):
                self.start_thread(self.run_tenant, client)
        self.wait_for_progress()
        return self

    def __exit__(self, exception_type, *_):
        self.stop_requested.set()
        if exception_type is None:
            for thread in self.threads:
                thread.join()
            self.raise_thread_error()

    def raise_thread_error(self):
        if self.thread_errors:
            raise self.thread_errors[0]

    def wait_for_volumes(self, list_pending, description):
        pending = []

        def check_done():
            self.raise_thread_error()
            pending[:] = list_pending()
            return not pending

        try:
            wait_until(check_done, description, RECOVERY_TIMEOUT_SECONDS, interval=0.1)
        except AssertionError as error:
            states = [self.volumes.get(name, name) for name in pending[:3]]
            raise AssertionError(f"{error}; {len(pending)} volumes are pending, such as {states}") from None

    def wait_for_progress(self):
        """Returns once every volume has acknowledged, through each protocol, a mutation sent after this call."""
        start = time.monotonic()

        def is_stalled(name):
            return any(self.success_times.get((name, type(client)), 0) < start for client in self.list_tenants(name))

        self.wait_for_volumes(lambda: list(filter(is_stalled, self.active_names)),
                              "an acknowledged write on every volume")

    def wait_until_healthy(self):
        def list_unhealthy():
            volumes = self.scan_volumes()
            return [name for name in self.clients if not is_redundant(volumes.get(name)) or volumes[name]["move"]]

        self.wait_for_volumes(list_unhealthy, "two complete copies, a witness and no move of every volume")

    def wait_until_redundant(self):
        """For volumes that keep moving: each must be redundant in some scan, and no move reduces redundancy."""
        pending_names = [*self.clients, *self.transient_names]

        def list_pending():
            volumes = self.scan_volumes()
            pending_names[:] = [name for name in pending_names
                                if (name in volumes or name in self.clients) and not is_redundant(volumes.get(name))]
            return pending_names

        self.wait_for_volumes(list_pending, "two complete copies and a witness of every volume")

    def read_volume(self, name):
        for client, key in self.list_keys(name):
            with contextlib.suppress(AssertionError):  # The checker reports the key.
                wait_until(lambda: client.read(key, "read_final").outcome == OK, timeout=10)
        for client in self.clients[name]:
            client.close()

    def verify_copies(self):
        """A copy that moves during the comparison cannot be compared, so only that result is retried."""
        for _ in range(5):
            self.wait_until_healthy()
            start = time.monotonic()
            result = self.cluster.run("verify", *self.clients, "--json", expected_status=None, timeout=900)
            others = [volume for volume in json.loads(result.stdout)["volumes"] if volume["result"] != "equal"]
            if not others or any(volume["result"] == "different" for volume in others):
                break
        self.history.add_event("verify", start, time.monotonic(), status=result.returncode, volumes=others)

    def check(self, allows_errors=True):
        """Reads everything back, after the `with` block and the last fault. Returns a report with `violations`."""
        self.wait_until_healthy()
        map_in_parallel(self.read_volume, self.clients)
        report = {name: value for step in self.final_steps for name, value in step().items()}
        self.verify_copies()
        operations = self.history.operations
        errors = [] if allows_errors else [f"a retrying client saw an error: {operation}" for operation in operations
                                           if operation.outcome not in (OK, CONFLICT)]
        return {
            **report,
            "violations": check_history(self.history) + errors,
            "operations": {kind: collections.Counter(entry.outcome for entry in operations if entry.kind == kind)
                           for kind in sorted({entry.kind for entry in operations})},
            "events": collections.Counter(event.get("name", event["type"]) for event in self.history.events),
            "shard_counts": collections.Counter(self.volumes[name]["kind"] for name in self.clients
                                                for _ in list_shards(self.volumes[name])),
            "generation_changes": sum(self.volumes[name]["generation"] - 1 for name in self.clients),
        }

    def assert_no_tenant_error(self):
        """Checks that every operation through a gateway that retries has succeeded."""
        names = {client.name for name in self.clients for client in self.list_tenants(name)
                 if client not in self.list_clients_without_retries(name)}
        operations = [operation for operation in self.history.operations if operation.client in names]
        assert operations
        assert [operation for operation in operations if operation.outcome != OK and operation.action != "swap"] == []

    def assert_promises(self):
        violations = self.check()["violations"]
        assert not violations, "\n".join(violations[:10])
