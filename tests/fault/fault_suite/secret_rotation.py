"""Rotates cluster.secret and revokes S3 keys while the tenants run, and sends a put with each key that has ended."""

import json
import time

from fault_suite.clients import BucketClient
from fault_suite.history import REFUSED
from fault_suite.metered_tenant import SuspendedBucketClient
from fault_suite.workload import RECOVERY_TIMEOUT_SECONDS, RETRY_TIMEOUTS
from harness import wait_until

RELOAD_SECONDS = 1.2  # A gateway notices a replaced file within a second.
PAUSE_SECONDS = 10


class EndedKeyClient(BucketClient):
    OUTCOMES = {**BucketClient.OUTCOMES,
                **dict.fromkeys(["AccessDenied", "InvalidAccessKeyId", "SignatureDoesNotMatch"], REFUSED)}


class SuspendedEndedKeyClient(EndedKeyClient):
    """check_suspensions reports this refusal outside a suspension."""

    OUTCOMES = {**EndedKeyClient.OUTCOMES, "AccountProblem": REFUSED}


class SecretRotation:
    """`clients` maps each bucket's name to all of its BucketClients, of which the last one retries."""

    def __init__(self, workload, clients):
        self.workload, self.clients = workload, clients
        self.probe_count = 0

    def repeat_command(self, *arguments):
        def try_command():
            result = self.workload.cluster.run(*arguments, "--json", expected_status=None)
            return result.returncode == 0 and result

        return wait_until(try_command, f"fhv {' '.join(arguments)}", RECOVERY_TIMEOUT_SECONDS, interval=0.3)

    def replace_key(self, name):
        """Returns a boto3 client with the previous key, and that key's id."""
        key = json.loads(self.repeat_command("key", "create", "--volume", name).stdout)
        previous_key, self.workload.access_keys[name] = self.workload.access_keys[name], key
        endpoints = [self.workload.get_endpoint("bucket", retry_timeout) for retry_timeout in RETRY_TIMEOUTS]
        for client in self.clients[name]:
            [endpoint] = [endpoint for endpoint in endpoints if endpoint.url == client.s3_client.meta.endpoint_url]
            previous_client = client.replace_s3_client(endpoint.create_client(key))
        return previous_client, previous_key["access_key"]

    def send_forbidden_put(self, name, s3_client, event_type):
        """The put is in the history too, so its value must never be visible if it is refused."""
        self.probe_count += 1
        is_metered = isinstance(self.clients[name][-1], SuspendedBucketClient)
        client_type = SuspendedEndedKeyClient if is_metered else EndedKeyClient
        put = client_type(self.workload.history, f"ended{self.probe_count}", name, s3_client).write("0")
        self.workload.history.add_event(event_type, put.start, put.end, volume=name, outcome=put.outcome)

    def run_step(self, step):
        self.repeat_command("credential", "rotate-secret", step)
        time.sleep(RELOAD_SECONDS)

    def rotate_secret(self):
        self.run_step("add")
        self.run_step("activate")
        previous_keys = {name: self.replace_key(name) for name in self.clients}
        self.run_step("retire")
        for name, (s3_client, _) in previous_keys.items():
            self.send_forbidden_put(name, s3_client, "retired_key")

    def run_rotations(self):
        revoked_clients = {}
        while True:
            for name in self.clients:
                revoked_clients[name], access_key = self.replace_key(name)
                self.repeat_command("key", "revoke", access_key)
                self.send_forbidden_put(name, revoked_clients[name], "revoked_key")
            is_stopped = self.workload.stop_requested.wait(PAUSE_SECONDS)
            for name, s3_client in revoked_clients.items():  # The revocation must have survived the faults since.
                self.send_forbidden_put(name, s3_client, "revoked_key")
            if is_stopped:
                return
            self.rotate_secret()
