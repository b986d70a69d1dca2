"""Records the versions of a few keys in the buckets of --versioned-buckets, as events for version_checker.py."""

import datetime
import hashlib
import os
import random
import time

from fault_suite.history import FAILED, OK, REFUSED, UNKNOWN
from harness import wait_until

VERSIONED_PREFIX = "versioned"
KEY_COUNT = 6
MAX_VERSION_COUNT = 8
SIZES = (100, 20_000, 20_000, 20_000, 200_000)
PAGE_ENTRY_COUNT = 3
RETRY_TIMEOUT_SECONDS = 240


class VersionLoad:
    def __init__(self, workload, client):
        self.workload, self.client = workload, client
        self.generator = random.Random(f"{workload.seed}/{client.volume}/{client.name}/versions")
        self.keys = [f"{index}-history" for index in range(KEY_COUNT)]

    def call(self, method, **parameters):
        return getattr(self.client.s3_client, method)(Bucket=self.client.volume, **parameters)

    def classify_error(self, _action, error):
        return OK if "(NoSuchVersion)" in str(error) else self.client.classify_error(error, True)

    def record(self, action, key, function, **fields):
        """`function` returns further fields of the event, which is returned."""
        event = {"action": action, "volume": self.client.volume, "key": key, "outcome": OK, **fields}
        start = time.monotonic()
        try:
            with self.client.request_lock:
                self.client.condition = None  # The client adds that of its latest swap to every put.
                event.update(function())
        except self.client.error_types as error:
            event.update(outcome=self.classify_error(action, error), detail=str(error))
        self.workload.history.add_event("version", start, time.monotonic(), **event)
        return event

    def list_versions(self, key):
        """The event's `versions` are [id, digest] from the newest on, with the digest None for a delete marker."""
        def read_pages():
            pages = list(self.client.s3_client.get_paginator("list_object_versions").paginate(
                Bucket=self.client.volume, Prefix=key, MaxKeys=PAGE_ENTRY_COUNT))
            return {"versions": [[entry["VersionId"], entry.get("ETag", "").strip('"') or None]
                                 for group in ("Versions", "DeleteMarkers")
                                 for page in pages for entry in page.get(group, [])]}

        return self.record("list", key, read_pages)

    def read_version(self, key, version_id):
        return self.record("read", key, id=version_id, function=lambda: {
            "digest": hashlib.md5(self.call("get_object", Key=key, VersionId=version_id)["Body"].read()).hexdigest()})

    def run_step(self):
        key = self.generator.choice(self.keys)
        versions = self.list_versions(key).get("versions", [])
        version_id, digest = self.generator.choice(versions or [[None, None]])
        if digest:
            self.read_version(key, version_id)
        if len(versions) > self.generator.randrange(2 * MAX_VERSION_COUNT):
            self.record("delete", key, lambda: self.call("delete_object", Key=key, VersionId=version_id) and {},
                        id=version_id)
        elif self.generator.random() < 0.2:
            self.record("add", key, lambda: {"id": self.call("delete_object", Key=key)["VersionId"]}, digest=None)
        else:
            data = os.urandom(self.generator.choice(SIZES))
            self.record("add", key, lambda: {"id": self.call("put_object", Key=key, Body=data)["VersionId"]},
                        digest=hashlib.md5(data).hexdigest())

    def prune_other_keys(self):
        """Deletes the noncurrent versions that the workload's own tenants leave, which must not change their keys."""
        try:
            page = self.call("list_object_versions")
            objects = [{"Key": entry["Key"], "VersionId": entry["VersionId"]} for entry in page.get("Versions", [])
                       if not entry["IsLatest"] and entry["Key"] not in self.keys]
            if objects:
                self.call("delete_objects", Delete={"Objects": objects})
        except self.client.error_types:
            pass

    def run(self):
        while not self.workload.stop_requested.wait(self.generator.uniform(0, 2 * self.workload.interval)):
            self.run_step()
            if self.generator.random() < 0.2:
                self.prune_other_keys()

    def read_back(self):
        for key in self.keys:
            listing = wait_until(lambda: (event := self.list_versions(key))["outcome"] == OK and event,
                                 f"the versions of {key}", RETRY_TIMEOUT_SECONDS)
            for version_id in [version_id for version_id, digest in listing["versions"] if digest]:
                wait_until(lambda: self.read_version(key, version_id)["outcome"] == OK, f"version {version_id}",
                           RETRY_TIMEOUT_SECONDS)
        return {}


class LockedVersionLoad(VersionLoad):
    """Every version has a legal hold or a retention, so the pruning of the other loads must never delete one.

    Only the release of its legal hold counts as the start of a version's deletion.
    """

    def __init__(self, workload, client):
        super().__init__(workload, client)
        self.keys = [f"{index}-locked" for index in range(KEY_COUNT)]
        self.retained_digests = set()
        self.released_ids = set()
        self.call("put_object_lock_configuration", ObjectLockConfiguration={"ObjectLockEnabled": "Enabled"})

    def classify_error(self, action, error):
        outcome = super().classify_error(action, error)
        if action == "delete_locked" and outcome == FAILED and "(AccessDenied)" in str(error):
            return REFUSED
        return UNKNOWN if action == "delete" and outcome == REFUSED else outcome

    def add_version(self, key):
        data = os.urandom(self.generator.choice(SIZES))
        digest, lock = hashlib.md5(data).hexdigest(), {"ObjectLockLegalHoldStatus": "ON"}
        if len(self.retained_digests) < KEY_COUNT and self.generator.random() < 0.1:
            self.retained_digests.add(digest)
            lock = {"ObjectLockMode": "COMPLIANCE", "ObjectLockRetainUntilDate":
                    datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(days=1)}
        self.record("add", key, lambda: {"id": self.call("put_object", Key=key, Body=data, **lock)["VersionId"]},
                    digest=digest)

    def delete_version(self, key, version_id):
        self.call("delete_object", Key=key, VersionId=version_id, BypassGovernanceRetention=True)
        return {}

    def release_version(self, key, version_id):
        self.released_ids.add(version_id)
        self.call("put_object_legal_hold", Key=key, VersionId=version_id, LegalHold={"Status": "OFF"})
        return self.delete_version(key, version_id)

    def run_step(self):
        key = self.generator.choice(self.keys)
        versions = self.list_versions(key).get("versions", [])
        if len(versions) <= self.generator.randrange(MAX_VERSION_COUNT):
            return self.add_version(key)
        version_id, digest = self.generator.choice(versions)
        self.read_version(key, version_id)
        if digest not in self.retained_digests and (version_id in self.released_ids or self.generator.random() < 0.5):
            self.record("delete", key, lambda: self.release_version(key, version_id), id=version_id)
        else:
            self.record("delete_locked", key, lambda: self.delete_version(key, version_id), id=version_id)

    def prune_other_keys(self):
        pass


def start_locked_version_loads(workload):
    """Call it while no fault persists."""
    for name, clients in workload.clients.items():
        if name.startswith(VERSIONED_PREFIX):
            load = LockedVersionLoad(workload, clients[-1])
            workload.start_thread(load.run)
            workload.final_steps.append(load.read_back)
