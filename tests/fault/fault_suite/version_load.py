"""Records the versions of a few keys in the buckets of --versioned-buckets, as events for version_checker.py."""

import hashlib
import os
import random
import time

from fault_suite.history import OK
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

    def record(self, action, key, function, **fields):
        """`function` returns further fields of the event, which is returned."""
        event = {"action": action, "volume": self.client.volume, "key": key, "outcome": OK, **fields}
        start = time.monotonic()
        try:
            with self.client.request_lock:
                self.client.condition = None  # The client adds that of its latest swap to every put.
                event.update(function())
        except self.client.error_types as error:
            is_absent = "(NoSuchVersion)" in str(error)
            event.update(outcome=OK if is_absent else self.client.classify_error(error, True), detail=str(error))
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
