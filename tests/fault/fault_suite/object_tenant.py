"""Paginated listings, multipart uploads, copies, batch deletes and `If-None-Match` on a bucket."""

import hashlib
import time
import zlib

import botocore.exceptions

from fault_suite.clients import BucketClient, compute_etag, get_size
from fault_suite.extended_tenant import ExtendedTenant
from fault_suite.history import NAMES_KEY, REFUSED, UNKNOWN

UPLOADED_KEYS = ("uploaded-0", "uploaded-1")
MIN_PART_SIZE = 5 << 20
LAST_PART_SIZE = 70000
PAGE_ENTRY_COUNT = 16
STEP_RETRY_SECONDS = 10


def make_error(code, message):
    return botocore.exceptions.ClientError({"Error": {"Code": code, "Message": message}}, "check")


class ObjectTenant(ExtendedTenant, BucketClient):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.cleanup_calls = []  # They free the space of failed uploads and copies.

    def get_value_size(self, key, value):
        """One in eight uploaded values has two parts."""
        if key not in UPLOADED_KEYS:
            return get_size(key)
        return LAST_PART_SIZE + MIN_PART_SIZE * (zlib.crc32(value.encode()) % 8 == 0)

    def call(self, method, **parameters):
        return getattr(self.s3_client, method)(Bucket=self.volume, **parameters)

    def call_with_retries(self, method, **parameters):
        """For an idempotent call. The upload or listing that it belongs to thus continues across a fault."""
        deadline = time.monotonic() + STEP_RETRY_SECONDS
        while True:
            try:
                return self.call(method, **parameters)
            except self.error_types as error:
                if BucketClient.classify_error(self, error, True) not in (REFUSED, UNKNOWN):
                    raise
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.1)

    def list_names(self):
        names, position = [], {}
        while True:
            page = self.call_with_retries("list_objects_v2", Prefix=f"{NAMES_KEY}/", MaxKeys=PAGE_ENTRY_COUNT,
                                          **position)
            names += [entry["Key"].removeprefix(f"{NAMES_KEY}/") for entry in page.get("Contents", [])]
            if not page["IsTruncated"]:
                return names
            position = {"ContinuationToken": page["NextContinuationToken"]}

    def change_name(self, old_name, new_name, generator):
        key = f"{NAMES_KEY}/{old_name or new_name}"
        if new_name or generator.random() < 0.5:
            self.write_bytes(key, new_name and new_name.encode(), {"If-None-Match": "*"})
            return
        for error in self.call("delete_objects", Delete={"Objects": [{"Key": key}]}).get("Errors", []):
            raise make_error(error["Code"], error["Message"])

    def create_exclusively(self, key, value):
        self.write_bytes(key, self.encode(key, value), {"If-None-Match": "*"})

    def upload_parts(self, key, value):
        """Uploads a wrong last part first, and replaces it. ListParts must show exactly the acknowledged parts."""
        data = self.encode(key, value)
        bodies = [body for body in (data[:-LAST_PART_SIZE], data[-LAST_PART_SIZE:]) if body]
        digests = b"".join(hashlib.md5(body).digest() for body in bodies)
        self.shared_state.values_by_etag[f'{compute_etag(digests)[:-1]}-{len(bodies)}"'] = value
        self.is_preparing = True
        upload = {"Key": key, "UploadId": self.call("create_multipart_upload", Key=key)["UploadId"]}
        self.cleanup_calls.append(("abort_multipart_upload", upload))
        self.call("upload_part", PartNumber=len(bodies), Body=b"replaced", **upload)
        parts = [{"PartNumber": number, "ETag": compute_etag(body)} for number, body in enumerate(bodies, 1)]
        for number, body in enumerate(bodies, 1):
            self.call_with_retries("upload_part", PartNumber=number, Body=body, **upload)
        listed_parts = [{field: part[field] for field in ("PartNumber", "ETag")}
                        for part in self.call_with_retries("list_parts", **upload).get("Parts", [])]
        if listed_parts != parts:
            raise make_error("WrongParts", f"ListParts returned {listed_parts}, expected {parts}")
        self.is_preparing = False
        self.call("complete_multipart_upload", MultipartUpload={"Parts": parts}, **upload)

    def copy_from_new_object(self, key, value):
        data, source_key = self.encode(key, value), f"source-{value}"
        self.shared_state.values_by_etag[compute_etag(data)] = value
        self.cleanup_calls.append(("delete_object", {"Key": source_key}))
        self.is_preparing = True
        self.write_bytes(source_key, data)
        self.is_preparing = False
        self.call("copy_object", Key=key, CopySource={"Bucket": self.volume, "Key": source_key})

    def run_cleanup(self):
        """After a completion, this aborts the upload too, which must leave the object intact."""
        while self.cleanup_calls:
            method, parameters = self.cleanup_calls[-1]
            try:
                self.call(method, **parameters)
            except self.error_types as error:
                if "NoSuchUpload" not in str(error):
                    return
            self.cleanup_calls.pop()

    def publish_object(self, function, key):
        value = self.create_value()
        operation = self.record("write", key, lambda: function(key, value), value)
        with self.request_lock:
            self.run_cleanup()
        return operation

    def upload_object(self, generator):
        return self.publish_object(self.upload_parts, generator.choice(UPLOADED_KEYS))

    def copy_object(self, generator):
        return self.publish_object(self.copy_from_new_object, generator.choice(UPLOADED_KEYS))

    def get_uploaded_object(self, generator):
        return self.read(generator.choice(UPLOADED_KEYS))

    def list_uploaded_object(self, generator):
        """The ETag in a listing is a read of the value."""
        key = generator.choice(UPLOADED_KEYS)

        def find_value():
            etags = " ".join(entry["ETag"] for entry in self.call("list_objects", Prefix=key).get("Contents", []))
            return self.shared_state.values_by_etag.get(etags, f"the unknown ETag {etags!r}")

        return self.record("read", key, find_value)

    def list_steps(self):
        return {self.upload_object: 2, self.copy_object: 1, self.get_uploaded_object: 2, self.list_uploaded_object: 2}

    def list_register_keys(self):
        return list(UPLOADED_KEYS)

    def list_setup_calls(self):
        return [lambda key=key: self.publish_object(self.upload_parts, key) for key in UPLOADED_KEYS]

    def list_final_calls(self):
        return []
