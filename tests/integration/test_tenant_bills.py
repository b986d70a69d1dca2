"""Compares a tenant's counters with its clients' own counts, for each operation of each protocol."""

import contextlib
import errno
import fcntl
import os
import xml.etree.ElementTree

import nbd
import pytest

from harness import nfs_client, wait_until
from harness.backup import create_sites, run_backup
from harness.block_writer import connect_nbd
from harness.nfs_client import FILE_SYNC, GUARDED, NO_ATTRIBUTES, OK, NfsClient
from harness.s3 import S3Endpoint, expect_s3_error

KIB, MIB = 1 << 10, 1 << 20
RETRY_OPTIONS = ("--retry-timeout", "60s")
ACCESS, READLINK, SYMLINK, MKNOD, RMDIR, LINK, READDIRPLUS = 4, 5, 10, 11, 13, 15, 17  # NFSv3's further procedures.
NFS_FIFO, NFS_DQUOT = 7, 69
SIZES = (100, 4 * KIB, 200_000, 3 * MIB)  # Inline, in one extent, cached by an S3 gateway, and in several chunks.

parametrize_sharding = pytest.mark.parametrize("is_sharded", [False, True], ids=["whole", "sharded"])


class Bill:
    """Collects the operations whose increase of the counters is not the expected one."""

    def __init__(self, cluster):
        self.cluster, self.differences = cluster, []

    def read_counters(self):
        usage = self.cluster.run_json("tenant", "usage", "acme")
        return {key: usage[key] for key in ("request_count", "sent_bytes", "received_bytes")}

    @contextlib.contextmanager
    def expect_increase(self, label, request_count=1, sent_bytes=0, received_bytes=0):
        """Yields the expected values for changes. None accepts any, for the requests that a kernel chooses."""
        expected = {"request_count": request_count, "sent_bytes": sent_bytes, "received_bytes": received_bytes}
        initial = self.read_counters()
        yield expected
        for key, value in self.read_counters().items():
            if expected[key] not in (None, value - initial[key]):
                self.differences.append(f"{label}: {key} grew by {value - initial[key]}, not {expected[key]}")

    def verify_increases(self):
        assert not self.differences, "\n".join(self.differences)


def create_volume(cluster, kind, shard_size, *options):
    cluster.run("volume", "create", "data", "--kind", kind, "--tenant", "acme", "--shard-size", shard_size, *options)
    return Bill(cluster)


@parametrize_sharding
def test_disk(cluster, is_sharded):
    bill = create_volume(cluster, "block", 200 * MIB if is_sharded else 0, "--size", 600 * MIB)
    gateway = cluster.start_gateway("nbd", *RETRY_OPTIONS)
    with bill.expect_increase("connection", 0):
        handle = connect_nbd(gateway, "data")
    for offset in (0, 200 * MIB - 8 * KIB, 200 * MIB - 4 * KIB, 400 * MIB - 512, 600 * MIB - 8 * KIB):
        with bill.expect_increase(f"write at {offset}", received_bytes=8 * KIB):
            handle.pwrite(os.urandom(8 * KIB), offset)
        with bill.expect_increase(f"read at {offset}", sent_bytes=8 * KIB):
            handle.pread(8 * KIB, offset)
    with bill.expect_increase("flush", 0):
        handle.flush()
    # A further writer raises the epoch, so the first attempt of each write is rejected.
    for index in range(3):
        with bill.expect_increase("writes of two clients", 2, received_bytes=2 * MIB):
            connect_nbd(gateway, "data").pwrite(os.urandom(MIB), index * 200 * MIB)
            handle.pwrite(os.urandom(MIB), 0)
    cluster.run("snapshot", "create", "data@daily")
    with bill.expect_increase("read of a snapshot", sent_bytes=MIB):
        connect_nbd(gateway, "data@daily").pread(MIB, 200 * MIB - 4 * KIB)
    with bill.expect_increase("trim"):
        handle.trim(600 * MIB, 0)
    with bill.expect_increase("write of zeros"):
        handle.zero(MIB, 200 * MIB - 4 * KIB)
    handle.set_strict_mode(0)
    with bill.expect_increase("write beyond the end", 0), pytest.raises(nbd.Error):
        handle.pwrite(bytes(8 * KIB), 600 * MIB)
    bill.verify_increases()


@pytest.mark.parametrize("kind", ["block", "file", "bucket"])
def test_backup_pass_without_changes(create_cluster, kind):
    primary, standby = create_sites(create_cluster)
    bills = create_volume(primary, kind, 2 * MIB, "--size", 8 * MIB), Bill(standby)
    run_backup(primary, standby)
    with bills[0].expect_increase("source", 0), bills[1].expect_increase("standby", 0):
        run_backup(primary, standby)
    for bill in bills:
        bill.verify_increases()


def create_tree(cluster, is_sharded):
    """Returns the bill and a mount. The tree has the files of SIZES, one with holes, and 2 MiB of free quota."""
    bill = create_volume(cluster, "file", 2 * MIB if is_sharded else 0, "--size", 16 * MIB)
    path = cluster.mount("data", *RETRY_OPTIONS)
    for size in (*SIZES, 10 * MIB):
        with bill.expect_increase(f"write of {size} bytes", None, received_bytes=size):
            (path / str(size)).write_bytes(os.urandom(size))
    if is_sharded:
        wait_until(lambda: cluster.get_volume("data")["shards"][0]["allocated_bytes"] < 4 * MIB, "the offloading")
    with open(path / str(SIZES[-1]), "r+b", buffering=0) as file:  # Local and offloaded ranges then alternate.
        for offset in range(0, 256 * KIB, 8 * KIB):
            os.pwrite(file.fileno(), os.urandom(4 * KIB), offset)
    return bill, path


@parametrize_sharding
def test_mount(cluster, is_sharded):
    bill, path = create_tree(cluster, is_sharded)
    cluster.run("snapshot", "create", "data@daily")
    for name in ("data", "data@daily"):
        reader_path = cluster.mount(name, *RETRY_OPTIONS)
        for size in SIZES:
            with bill.expect_increase(f"read of {size} bytes from {name}", None, sent_bytes=size):
                assert len((reader_path / str(size)).read_bytes()) == size
    with open(path / "100", "r+b", buffering=0) as file:
        for label, run_operation in {
            "fchmod": lambda: os.fchmod(file.fileno(), 0o600),
            "ftruncate": lambda: file.truncate(50),
            "setxattr": lambda: os.setxattr(file.fileno(), "user.a", b"b"),
            "getxattr": lambda: os.getxattr(file.fileno(), "user.a"),
            "listxattr": lambda: os.listxattr(file.fileno()),
            "fallocate": lambda: os.posix_fallocate(file.fileno(), 0, 200),
            "flock": lambda: fcntl.flock(file, fcntl.LOCK_EX),
        }.items():
            with bill.expect_increase(label, None):
                run_operation()
        with open(cluster.mount("data", *RETRY_OPTIONS) / "100", "rb") as other_file:
            with bill.expect_increase("refused flock", 0), pytest.raises(BlockingIOError):
                fcntl.flock(other_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    with open(path / "log", "ab", buffering=0) as file:
        with bill.expect_increase("writes up to the quota", None) as expected, pytest.raises(OSError) as raised:
            for _ in range(100):
                expected["received_bytes"] += file.write(os.urandom(500_000))
        assert raised.value.errno == errno.EDQUOT
    bill.verify_increases()


@parametrize_sharding
def test_nfs(cluster, is_sharded):
    bill, _ = create_tree(cluster, is_sharded)
    cluster.run("export", "set", "data", "127.0.0.1,no_root_squash")
    client = NfsClient(cluster.start_gateway("nfs", *RETRY_OPTIONS), uid=0)
    root = client.mount("data")

    def call(label, *fields, expected_status=OK, **counts):
        with bill.expect_increase(label, **counts):
            status, result = client.call(*fields)
            assert status == expected_status, label
        return result

    def look_up(name):
        return nfs_client.decode_opaque(call("lookup", nfs_client.LOOKUP, root, name))

    for size in SIZES:
        call(f"read of {size} bytes", nfs_client.READ, look_up(b"%d" % size), 0, 0, MIB, sent_bytes=min(size, MIB))
    call("create", nfs_client.CREATE, root, b"file", GUARDED, *NO_ATTRIBUTES)
    call("refused create", nfs_client.MKDIR, root, b"file", *NO_ATTRIBUTES, expected_status=nfs_client.EXIST,
         request_count=0)
    call("lookup of an absent name", nfs_client.LOOKUP, root, b"absent", expected_status=nfs_client.NOENT)
    file = look_up(b"file")
    for offset in (0, MIB):
        call("write", nfs_client.WRITE, file, 0, offset, MIB, FILE_SYNC, os.urandom(MIB), received_bytes=MIB)
    call("refused write", nfs_client.WRITE, file, 0, 2 * MIB, MIB, FILE_SYNC, os.urandom(MIB),
         expected_status=NFS_DQUOT, request_count=0)
    call("getattr", nfs_client.GETATTR, file)
    call("setattr", nfs_client.SETATTR, file, 1, 0o600, *NO_ATTRIBUTES[1:], 0)
    call("access", ACCESS, file, 1)
    call("mkdir", nfs_client.MKDIR, root, b"directory", *NO_ATTRIBUTES)
    call("symlink", SYMLINK, root, b"symlink", *NO_ATTRIBUTES, b"file")
    call("readlink", READLINK, look_up(b"symlink"))
    call("mknod", MKNOD, root, b"fifo", NFS_FIFO, *NO_ATTRIBUTES)
    call("link", LINK, file, root, b"link")
    call("rename", nfs_client.RENAME, root, b"link", root, b"renamed")
    call("readdir", nfs_client.READDIR, root, 0, 0, 0, 0, 8 * KIB)
    call("readdirplus", READDIRPLUS, root, 0, 0, 0, 0, 8 * KIB, 32 * KIB)
    call("remove", nfs_client.REMOVE, root, b"renamed")
    call("rmdir", RMDIR, root, b"directory")
    call("fsstat", nfs_client.FSSTAT, root)
    bill.verify_increases()


def count_listed_bytes(body):
    """Returns the length of the names and ETags of a listing's entries."""
    entries = [element for element in xml.etree.ElementTree.fromstring(body) if len(element)]
    return sum(len(field.text.strip('"')) for entry in entries for field in entry
               if field.tag.rpartition("}")[2] in ("Key", "Prefix", "ETag"))


class BilledBucket:
    def __init__(self, cluster, is_sharded):
        self.key = cluster.run_json("key", "create", "--tenant", "acme")
        self.bill = create_volume(cluster, "bucket", 256 * KIB if is_sharded else 0)
        self.endpoint = S3Endpoint(cluster, *RETRY_OPTIONS)
        self.client = self.endpoint.create_client(self.key)
        self.names = [f"d{index % 3}/{index * 37 % 150:03}" for index in range(150)]
        with self.bill.expect_increase("puts", len(self.names), received_bytes=len(self.names) * 10_000):
            for name in self.names:
                self.client.put_object(Bucket="data", Key=name, Body=os.urandom(10_000))
        if is_sharded:
            wait_until(lambda: len(cluster.get_volume("data")["shards"]) > 4, "the splits")

    def send_request(self, method, target, headers=None, body=None, status=200, **counts):
        """Expects one request with the bytes of both bodies, apart from `counts`."""
        with self.bill.expect_increase(f"{method} {target} {headers}", **counts) as expected:
            response = self.endpoint.send_signed(self.key, method, f"/data{target}", headers, body)
            assert response.status == status, response.body
            if status >= 400 and status != 404:
                expected["request_count"] = 0
            elif method == "PUT" and body and ("?" not in target or "partNumber" in target):
                expected["received_bytes"] = len(body)
            elif method == "GET" and status < 300 and "?" not in target:
                expected["sent_bytes"] = len(response.body)
            elif method == "GET" and (target.startswith("?") or "uploadId" in target):
                expected["sent_bytes"] = count_listed_bytes(response.body)
        return response


@parametrize_sharding
def test_s3_objects(cluster, is_sharded):
    bucket = BilledBucket(cluster, is_sharded)
    send = bucket.send_request
    for size in SIZES:
        target = f"/{size}"
        stored = send("PUT", target, body=os.urandom(size))
        etag = stored.getheader("etag")
        send("PUT", target, {"Content-MD5": "A" * 22 + "=="}, os.urandom(size), status=400)
        date = send("HEAD", target).getheader("last-modified")
        for _ in range(2):  # The gateway may have cached the object by the second time.
            send("GET", target, {"If-None-Match": etag}, status=304)
            send("GET", target, {"If-Modified-Since": date}, status=304)
            send("GET", target, {"If-Match": '"other"'}, status=412)
            send("GET", target, {"Range": f"bytes={size}-"}, status=416)
            send("GET", target, {"Range": "bytes=10-19", "If-Range": '"other"'})
            send("GET", target, {"Range": "bytes=10-19", "If-Range": etag}, status=206)
            send("GET", target, {"If-Match": etag})
            send("GET", target)
        source = {"x-amz-copy-source": f"data{target}"}
        send("PUT", "/copy", source, sent_bytes=size, received_bytes=size)
        send("PUT", "/copy", {**source, "x-amz-copy-source-if-none-match": etag}, status=412)
    send("GET", "/absent", status=404)
    send("PUT", "/copy?tagging=", body=b"<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>")
    send("GET", "/copy?tagging=")
    send("DELETE", "/copy?tagging=", status=204)
    send("PUT", "/copy?acl=", {"x-amz-acl": "private"})
    send("GET", "/copy?acl=")
    send("GET", "/copy?attributes=", {"x-amz-object-attributes": "ETag"})
    send("DELETE", "/copy", status=204)
    with bucket.bill.expect_increase("form", received_bytes=2 * MIB):
        form = bucket.client.generate_presigned_post("data", "form")
        body = b"".join(b'--b\r\nContent-Disposition: form-data; name="%s"\r\n\r\n%s\r\n' % (name.encode(), value)
                        for name, value in [*((name, text.encode()) for name, text in form["fields"].items()),
                                            ("file", bytes(2 * MIB))])
        headers = {"Content-Type": "multipart/form-data; boundary=b"}
        assert bucket.endpoint.send_raw("POST", "/data", headers, body + b"--b--\r\n").status == 204
    bucket.bill.verify_increases()


@parametrize_sharding
def test_s3_listings_uploads_and_deletions(cluster, is_sharded):
    bucket = BilledBucket(cluster, is_sharded)
    send, bill, client = bucket.send_request, bucket.bill, bucket.client
    upload_ids = []
    for _ in range(2):
        with bill.expect_increase("creation of an upload"):
            upload_ids.append(client.create_multipart_upload(Bucket="data", Key="upload")["UploadId"])
    target = f"/upload?uploadId={upload_ids[0]}"
    first_etag = send("PUT", f"{target}&partNumber=1", body=os.urandom(5 * MIB)).getheader("etag")
    with bill.expect_increase("copy of a part", sent_bytes=10_000, received_bytes=10_000):
        copy = client.upload_part_copy(Bucket="data", Key="upload", UploadId=upload_ids[0], PartNumber=2,
                                       CopySource=f"data/{bucket.names[0]}")
    send("GET", target)
    for query in ("", "list-type=2", "list-type=2&max-keys=70", "delimiter=%2F", "versions=", "uploads="):
        send("GET", f"?{query}")
    parts = [{"PartNumber": 1, "ETag": first_etag}, {"PartNumber": 2, "ETag": copy["CopyPartResult"]["ETag"]}]
    for label, request_count in [("completion", 1), ("repeated completion", 0)]:
        with bill.expect_increase(label, request_count):
            client.complete_multipart_upload(Bucket="data", Key="upload", UploadId=upload_ids[0],
                                             MultipartUpload={"Parts": parts})
    send("GET", "/upload")
    send("GET", "/upload?partNumber=2", status=206, sent_bytes=10_000)
    send("DELETE", f"/upload?uploadId={upload_ids[1]}", status=204)
    with bill.expect_increase("batch deletion"):
        client.delete_objects(Bucket="data", Delete={"Objects": [{"Key": name} for name in bucket.names]})

    client.put_bucket_versioning(Bucket="data", VersioningConfiguration={"Status": "Enabled"})
    client.put_object_lock_configuration(Bucket="data", ObjectLockConfiguration={"ObjectLockEnabled": "Enabled"})
    version_id = send("PUT", "/locked", body=b"data").getheader("x-amz-version-id")
    address = {"Bucket": "data", "Key": "locked", "VersionId": version_id}
    with bill.expect_increase("object lock", 4):
        client.put_object_legal_hold(**address, LegalHold={"Status": "ON"})
        client.put_object_retention(**address, Retention={"Mode": "GOVERNANCE", "RetainUntilDate": "2100-01-01"})
        client.get_object_legal_hold(**address)
        client.get_object_retention(**address)
    with bill.expect_increase("refused deletion", 0), expect_s3_error("AccessDenied"):
        client.delete_object(**address)
    bill.verify_increases()


@parametrize_sharding
def test_website(cluster, is_sharded):
    bucket = BilledBucket(cluster, is_sharded)
    bucket.client.put_bucket_acl(Bucket="data", ACL="public-read")
    for name, options in [("index.html", {}), ("error.html", {}), ("d1/index.html", {}),
                          ("moved", {"WebsiteRedirectLocation": "/"})]:
        bucket.client.put_object(Bucket="data", Key=name, Body=bytes(5000), ACL="public-read", **options)
    bucket.client.put_bucket_website(Bucket="data", WebsiteConfiguration={
        "IndexDocument": {"Suffix": "index.html"}, "ErrorDocument": {"Key": "error.html"}})
    website = S3Endpoint(cluster, *RETRY_OPTIONS, "--website")
    for target, status in [("/", 200), ("/moved", 301), ("/d1", 302), ("/absent", 404)] * 2:
        with bucket.bill.expect_increase(target) as expected:
            response = website.send_raw("GET", target, {"Host": "data.localhost"})
            assert response.status == status
            expected["sent_bytes"] = len(response.body)
    bucket.bill.verify_increases()


@pytest.mark.parametrize("frozen_role", ["owner", "mirror"])
def test_writes_in_flight_at_a_failover_count_once(create_cluster, frozen_role):
    cluster = create_cluster(4)
    bill = create_volume(cluster, "block", 0, "--size", 4 * MIB)
    handle = connect_nbd(cluster.start_gateway("nbd", *RETRY_OPTIONS), "data")
    write_count = 0
    for _ in range(2):
        volume = cluster.wait_until_healthy("data")
        handle.pwrite(bytes(4 * KIB), 0)
        # The owner logs and sends the writes, and commits none of them.
        cluster.pause(volume["mirror"])
        cookies = [handle.aio_pwrite(bytearray(4 * KIB * b"x"), index * 4 * KIB) for index in range(20)]
        if frozen_role == "owner":
            handle.poll(200)
            cluster.pause(volume["owner"])
            cluster.resume(volume["mirror"])
        while handle.aio_in_flight():
            handle.poll(-1)
        write_count += 1 + sum(map(handle.aio_command_completed, cookies))
        cluster.resume(volume[frozen_role])
    cluster.wait_until_healthy("data")
    wait_until(lambda: bill.read_counters()["request_count"] >= write_count, "the former owner's count", 20)
    assert bill.read_counters() == {"request_count": 42, "sent_bytes": 0, "received_bytes": 42 * 4 * KIB}
