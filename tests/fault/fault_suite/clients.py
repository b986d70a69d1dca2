"""One interface over libnbd, a FUSE mount and boto3. A register key is a number that selects a size and a location."""

import contextlib
import errno
import hashlib
import itertools
import os
import threading
import time
import zlib

import botocore.exceptions
import nbd

from fault_suite.history import CHAIN_KEY, CONFLICT, EMPTY, FAILED, LOG_KEY, OK, REFUSED, UNKNOWN, Operation

# Neighbouring block keys share 4 KiB blocks. Files and objects are stored both in keys and in extents.
KEY_SIZES = (4096, 512, 1024, 65536, 2560, 4096, 16384, 4096)
KEY_OFFSETS = list(itertools.accumulate(KEY_SIZES, initial=0))
# Keys from FIRST_LARGE_KEY on have these sizes. The largest is one request of a FUSE mount, and so atomic.
FIRST_LARGE_KEY = 4096
LARGE_KEY_SIZES = (1000 << 10, (128 << 10) + 512, 256 << 10, (512 << 10) - 1024)
LARGE_KEY_STRIDE = 1 << 20
RECORD_SIZE = 32
PATTERN_SIZE = 65521  # A larger value repeats its bytes. The period is prime, so a displaced block is detected.


def get_size(key):
    if not key.isdigit():
        return 512
    sizes = LARGE_KEY_SIZES if int(key) >= FIRST_LARGE_KEY else KEY_SIZES
    return sizes[int(key) % len(sizes)]


def get_offset(key):
    group, index = divmod(min(int(key), FIRST_LARGE_KEY), len(KEY_SIZES))
    return group * KEY_OFFSETS[-1] + KEY_OFFSETS[index] + max(0, int(key) - FIRST_LARGE_KEY) * LARGE_KEY_STRIDE


def get_read_size(key):
    """Exceeds the key's size, so that a read of a file returns any surplus bytes."""
    return max(1 << 17, get_size(key) + 4096)


def compute_etag(data):
    return f'"{hashlib.md5(data).hexdigest()}"'


class Client:
    """Records each call in `history`. Not thread-safe."""

    kind = None
    error_types = ()

    def __init__(self, history, name, volume):
        self.history, self.name, self.volume = history, name, volume
        self.serial_numbers = itertools.count()
        self.request_lock = threading.Lock()  # Another thread holds it to keep this client idle.
        self.last_operation = None

    def encode(self, key, value):
        """Returns incompressible bytes that identify the volume, the key and the value."""
        if value == EMPTY:
            return b""
        size = self.get_value_size(key, value) - RECORD_SIZE
        pattern = hashlib.shake_128(f"{self.volume}/{key}/{value}".encode()).digest(min(size, PATTERN_SIZE))
        return value.encode().ljust(RECORD_SIZE) + (pattern * (size // PATTERN_SIZE + 1))[:size]

    def get_value_size(self, key, _value):
        return get_size(key)

    def decode(self, key, data):
        value = bytes(data[:RECORD_SIZE]).decode("ascii", "replace").strip()
        return value if data == self.encode(key, value) else f"{len(data)} corrupt bytes that start with {value!r}"

    def create_value(self):
        return f"{self.name}.{next(self.serial_numbers)}"

    def record(self, action, key, function, value=None, expected=None):
        with self.request_lock:
            self.last_operation = Operation(self.name, self.kind, self.volume, key, action, value, time.monotonic(), 0,
                                            OK, expected)
            return self.execute_operation(function, self.last_operation)

    def execute_operation(self, function, operation):
        is_sent = False
        try:
            self.connect()
            is_sent = True
            result = function()
            if operation.is_read():
                operation.value = result
        except self.error_types as error:
            operation.outcome = self.classify_error(error, is_sent)
            operation.detail = str(error)
            self.close()
        operation.end = time.monotonic()
        self.history.operations.append(operation)
        return operation

    def read(self, key, action="read"):
        return self.record(action, key, lambda: self.decode(key, self.read_bytes(key)))

    def write(self, key, value=None):
        value = self.create_value() if value is None else value
        return self.record("write", key, lambda: self.write_bytes(key, self.encode(key, value)), value)

    def may_be_held(self):
        """Returns whether the documentation lets a gateway without --retry-timeout hold the current request."""
        return False

    def should_be_discarded(self):
        """Returns whether the gateway has refused a later request, and so must not answer the current one."""
        return False

    def connect(self):
        pass

    def close(self):
        pass


class BlockClient(Client):
    kind = "block"
    error_types = nbd.Error

    def __init__(self, history, name, volume, gateway):
        super().__init__(history, name, volume)
        self.uri = f"nbd://{gateway.address}/{volume}"
        self.handle = None

    def connect(self):
        if self.handle is None:
            self.handle = nbd.NBD()
            self.handle.connect_uri(self.uri)

    def close(self):
        self.handle = None

    def classify_error(self, error, is_sent):
        if not is_sent:
            return REFUSED
        if not self.handle.aio_is_ready():
            return UNKNOWN
        return REFUSED if error.errno == "ENOSPC" else FAILED

    def read_bytes(self, key):
        return self.drop_zeros(self.handle.pread(get_size(key), get_offset(key)))

    @staticmethod
    def drop_zeros(data):
        return b"" if data == bytes(len(data)) else data

    def write_bytes(self, key, data):
        if data:
            self.handle.pwrite(data, get_offset(key))
        else:
            self.handle.trim(get_size(key), get_offset(key))


class FileClient(Client):
    kind = "file"
    error_types = OSError
    OUTCOMES = {errno.EAGAIN: REFUSED, errno.ENOSPC: REFUSED, errno.EIO: UNKNOWN,
                errno.ENOTCONN: UNKNOWN, errno.ECONNABORTED: UNKNOWN}  # The last two: the mount was killed.

    def __init__(self, history, name, volume, mount):
        super().__init__(history, name, volume)
        self.mount = mount
        self.directory = None

    def connect(self):
        """Holds the root open, so that no call reaches the underlying directory while the mount restarts."""
        if self.directory is None:
            self.directory = os.open(self.mount.path, os.O_PATH)
            if os.fstat(self.directory).st_dev == os.stat(self.mount.path.parent).st_dev:
                raise OSError(errno.ENOTCONN, "not mounted")

    def close(self):
        if self.directory is not None:
            os.close(self.directory)
        self.directory = None

    def classify_error(self, error, is_sent):
        return self.OUTCOMES.get(error.errno, FAILED) if is_sent else REFUSED

    @contextlib.contextmanager
    def open_file(self, key, flags):
        descriptor = os.open(key, flags, 0o644, dir_fd=self.directory)
        try:
            yield descriptor
        finally:
            with contextlib.suppress(OSError):  # The outcome is that of the read or the write.
                os.close(descriptor)

    def read_bytes(self, key):
        with self.open_file(key, os.O_RDONLY) as descriptor:
            return os.read(descriptor, get_read_size(key))

    def write_bytes(self, key, data, flags=0):
        with self.open_file(key, os.O_WRONLY | os.O_CREAT | flags) as descriptor:
            if not data:
                os.ftruncate(descriptor, 0)
            elif os.write(descriptor, data) != len(data):
                raise OSError(errno.EMSGSIZE, "short write")

    def append(self):
        value = self.create_value()
        data = value.encode().ljust(RECORD_SIZE)
        return self.record("append", LOG_KEY, lambda: self.write_bytes(LOG_KEY, data, os.O_APPEND), value)

    def read_log(self, action):
        with self.open_file(LOG_KEY, os.O_RDONLY) as descriptor:
            text = b"".join(iter(lambda: os.read(descriptor, 1 << 19), b"")).decode("ascii", "replace")
        records = [text[offset:offset + RECORD_SIZE].strip() for offset in range(0, len(text), RECORD_SIZE)]
        return records if action == "read_final" else [len(records), zlib.crc32("".join(records).encode())]

    def read(self, key, action="read"):
        return self.record(action, key, lambda: self.read_log(action)) if key == LOG_KEY else super().read(key, action)


class BucketClient(Client):
    kind = "bucket"
    has_shards = False
    value_padding = 0  # Added to the size of each object that has a numeric key.
    error_types = (botocore.exceptions.ClientError, botocore.exceptions.BotoCoreError)
    OUTCOMES = {"SlowDown": REFUSED, "InsufficientStorage": REFUSED, "InternalError": UNKNOWN,
                "PreconditionFailed": CONFLICT}

    def __init__(self, history, name, volume, s3_client):
        super().__init__(history, name, volume)
        self.s3_client, self.condition = None, None
        self.replace_s3_client(s3_client)

    def replace_s3_client(self, s3_client):
        """Returns the previous one, which has no request in progress. May be called from another thread."""
        with self.request_lock:
            previous_client, self.s3_client = self.s3_client, s3_client
            if previous_client:
                previous_client.meta.events.unregister("before-sign.s3.PutObject", self.add_condition)
            # Debian 12's boto3 predates the IfMatch and IfNoneMatch parameters of put_object.
            s3_client.meta.events.register("before-sign.s3.PutObject", self.add_condition)
            return previous_client

    def get_value_size(self, key, _value):
        """The largest objects exceed 1 MiB, and so are stored and read in chunks."""
        size = get_size(key)
        return 3 * size if size == max(LARGE_KEY_SIZES) else size + self.value_padding * key.isdigit()

    def may_be_held(self):
        """A gateway retries the middle chunks of a large object, and the chunks of any put to a data shard."""
        size = get_size(self.last_operation.key)
        is_shard_put = self.has_shards and size in LARGE_KEY_SIZES and not self.last_operation.is_read()
        return is_shard_put or size == max(LARGE_KEY_SIZES)

    def add_condition(self, request, **_):
        for name, value in (self.condition or {}).items():
            request.headers[name] = value

    def classify_error(self, error, _is_sent):
        # A copy that fails after 12 s has the status 200, and boto3 then omits its error code.
        if isinstance(error, botocore.exceptions.ClientError) and "Error" in error.response:
            return self.OUTCOMES.get(error.response["Error"]["Code"], FAILED)
        return UNKNOWN

    def read_bytes(self, key):
        try:
            return self.s3_client.get_object(Bucket=self.volume, Key=key)["Body"].read()
        except self.s3_client.exceptions.NoSuchKey:
            return b""

    def write_bytes(self, key, data, condition=None):
        self.condition = condition
        if data:
            self.s3_client.put_object(Bucket=self.volume, Key=key, Body=data)
        else:
            self.s3_client.delete_object(Bucket=self.volume, Key=key)

    def swap(self, expected):
        value = self.create_value()
        data = self.encode(CHAIN_KEY, value)
        condition = {"If-Match": compute_etag(self.encode(CHAIN_KEY, expected))}
        return self.record("swap", CHAIN_KEY, lambda: self.write_bytes(CHAIN_KEY, data, condition), value, expected)
