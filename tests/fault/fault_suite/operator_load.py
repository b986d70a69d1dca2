"""Operator commands that run beside the tenants: moves, detachments, and verbs with a stale generation."""

import contextlib
import json
import random
import time

from fault_suite.sharded_disks import MAX_SHARD_COUNT
from fault_suite.workload import RECOVERY_TIMEOUT_SECONDS, list_shards
from harness import wait_until

# Four times the 5 s for which a gateway without --retry-timeout waits for a failover.
REFUSAL_TIMEOUT_SECONDS = 20
# Four times the 1 s for which a change that has taken effect waits for a handoff, in order to update other mounts.
HANDOFF_TIMEOUT_SECONDS = 4


def await_idle_client(client, locks):
    """Returns False if the client's request need not be refused. Otherwise the gateway has had time to refuse it."""
    min_deadline = time.monotonic() + HANDOFF_TIMEOUT_SECONDS
    while not client.request_lock.acquire(timeout=0.2):
        if client.may_be_held():
            return False
        deadline = max(min_deadline, client.last_operation.start + REFUSAL_TIMEOUT_SECONDS)
        if client.should_be_discarded() or time.monotonic() > deadline:
            return True
    locks.callback(client.request_lock.release)
    return True


class OperatorLoad:
    """Issues one command at a time on the volumes `names`, which no other OperatorLoad may have."""

    def __init__(self, workload, names, node_names, is_heavy, offline_probability):
        self.workload, self.names, self.node_names = workload, names, node_names
        self.is_heavy, self.offline_probability = is_heavy, offline_probability
        self.generator = random.Random(f"{workload.seed}/{names[0]}")

    def send_verb(self, verb, volume, generation, node_name=None):
        shard_arguments = ("--shard", volume["index"]) if volume.get("index") else ()
        return self.workload.cluster.run("verb", verb, volume["name"], "--node", node_name or volume["owner"],
                                         "--generation", generation, *shard_arguments, "--json", expected_status=None)

    def move_copy(self, volume):
        shards = list_shards(volume)
        shard = self.generator.choice(shards) if len(shards) > 1 else volume
        source = shard[self.generator.choice(["owner", "mirror"])]
        destination = self.generator.choice([name for name in self.node_names if name != source])
        arguments = ("move", volume["name"], "--from", source, "--to", destination)
        arguments += ("--shard", shard["index"]) if len(shards) > 1 else ()
        if self.is_heavy and self.generator.random() < self.offline_probability:
            self.workload.record_command("offline_move", *arguments, "--offline")
        else:
            self.workload.record_command("move", *arguments)

    def has_manual_handoff(self, volume):
        """An earlier `fhv move` that outlived its command ends a detachment. A drain or a repair must not."""
        def fetch_history():
            result = self.workload.cluster.run("volume", "history", volume["name"], "--json", expected_status=None)
            return result.returncode == 0 and json.loads(result.stdout)["history"]

        history = wait_until(fetch_history, f"the history of {volume['name']}", RECOVERY_TIMEOUT_SECONDS, interval=0.2)
        # The initiator of a command is USER@HOST, and that of an automatic move a planner or a node.
        return any(entry["generation"] > volume["generation"] and entry["move_id"] and "@" in entry["initiator"]
                   for entry in history)

    def await_refusals(self, name):
        """Keeps the volume detached until the clients without retries are idle. Returns the time and those clients."""
        with contextlib.ExitStack() as locks:
            client_names = [client.name for client in self.workload.list_clients_without_retries(name)
                            if await_idle_client(client, locks)]
            return time.monotonic(), client_names

    def detach_briefly(self, volume):
        if self.send_verb("detach", volume, volume["generation"]).returncode == 0:
            start = time.monotonic()
            time.sleep(0.3)
            end, client_names = self.await_refusals(volume["name"])
            event_type = "detached_until_handoff" if self.has_manual_handoff(volume) else "detached"
            self.workload.history.add_event(event_type, start, end, volume=volume["name"], awaited_clients=client_names)
        self.attach_volume(volume["name"])

    def attach_volume(self, name):
        """A detach with an unknown outcome may have taken effect, so this waits for a scan that proves the state."""
        while True:
            volume = self.workload.cluster.get_volume(name)
            if volume and volume["state"] == "attached":
                return
            has_owner = volume and volume["owner"]
            if not has_owner or self.send_verb("attach", volume, volume["generation"]).returncode != 0:
                time.sleep(0.2)

    def send_stale_verb(self, volume):
        verb = self.generator.choice(["detach", "attach", "failover"])
        node_name = volume["mirror" if verb == "failover" else "owner"]
        start = time.monotonic()
        result = self.send_verb(verb, volume, volume["generation"] - 1, node_name)
        self.workload.history.add_event("stale_verb", start, time.monotonic(), verb=verb, volume=volume["name"],
                                        status=result.returncode, answer=json.loads(result.stdout))

    def change_settings(self, volume):
        """Each change is a handoff. The limits are above what the tenants send."""
        verb, *arguments = self.generator.choice([("limit", "--iops", self.generator.choice([0, 0, 100000])),
                                                  ("resize", "--size", f"{1024 + volume['generation']}M")])
        self.workload.record_command(verb, "volume", verb, volume["name"], *arguments)

    def change_shard(self, volume):
        """Detaching one shard would not make the whole volume refuse I/O, as the checker expects."""
        shard = self.generator.choice(volume["shards"])
        choice = self.generator.random()
        if choice > 0.85 and shard["state"] == "attached" and shard["generation"] > 1:
            self.send_stale_verb({**shard, "name": volume["name"]})
        elif choice < 0.2 and volume["kind"] == "block" and len(volume["shards"]) < MAX_SHARD_COUNT:
            self.workload.record_command("growth", "volume", "resize", volume["name"],
                                         "--size", volume["size"] + volume["shards"][-1]["size"])
        else:
            self.move_copy(volume)

    def run_commands(self):
        while not self.workload.stop_requested.wait(self.generator.uniform(0, 0.4)):
            volume = self.workload.volumes.get(self.generator.choice(self.names))
            choice = self.generator.random()
            if not volume or volume["state"] != "attached" or volume["move"]:
                continue
            is_sharded_disk = volume["kind"] == "block" and len(list_shards(volume)) > 1
            if is_sharded_disk or volume["name"] in self.workload.split_names:
                self.change_shard(volume)
            elif choice < 0.1:
                self.detach_briefly(volume)
            elif choice < 0.25 and volume["generation"] > 1:
                self.send_stale_verb(volume)
            elif choice > 0.85 and self.is_heavy:
                self.change_settings(volume)
            else:
                self.move_copy(volume)


def start_operators(workload, thread_count, is_heavy, offline_probability):
    names = workload.active_names
    node_names = [node["name"] for node in workload.cluster.run_json("node", "list")["nodes"]]
    for index in range(min(thread_count, len(names))):
        operator_load = OperatorLoad(workload, names[index::thread_count], node_names, is_heavy, offline_probability)
        workload.start_thread(operator_load.run_commands)
