"""A tenant that uses a file tree as Linux does on a hard NFS mount without caches."""

import math
import random
import time

from fault_suite.clients import Client, get_read_size
from fault_suite.history import FAILED, REFUSED, UNKNOWN
from harness import nfs_client as nfs

RESEND_TIMEOUT_SECONDS = 240
# For 5 s after it accepts a connection without a MOUNT call, a gateway may hold changes.
RESEND_WINDOW_SECONDS = 6
PROBE_INTERVAL_SECONDS = 0.2
READ_DATA_OFFSET = 96  # After the optional attributes, the count and the end-of-file flag.


class NfsError(Exception):
    """`status` is None if the call was never answered."""

    def __init__(self, status):
        super().__init__(f"NFS status {status}")
        self.status = status


class NfsTenant(Client):
    """Resends a call until it is answered, so each outcome is definite.

    It shares the register keys with the FUSE clients. Its own key, `name_key`, is stored as the name of a file, and a
    write renames that. A rename that runs twice, or after its refusal, therefore leads to NFS3ERR_NOENT.
    """

    kind = "file"
    error_types = NfsError
    OUTCOMES = {nfs.JUKEBOX: REFUSED, nfs.NOSPC: REFUSED, None: UNKNOWN}

    def __init__(self, history, name, volume, gateway):
        super().__init__(history, name, volume)
        self.gateway = gateway
        self.connection = nfs.NfsClient(gateway, uid=0)
        self.root = self.connection.mount(volume)
        self.call_number = random.getrandbits(31)
        self.handles = {}
        self.disconnection_probability = 0  # After a call is sent and before its reply is read.
        self.reconnection_time = -math.inf
        self.overtaken_operation = None  # The latest one that was unanswered when a later read was refused.
        self.name_key = f"name-{name}"
        self.name_value = None

    def classify_error(self, error, _is_sent):
        return self.OUTCOMES.get(error.status, FAILED)

    def may_be_held(self):
        return self.connection is None or self.last_operation.start < self.reconnection_time + RESEND_WINDOW_SECONDS

    def should_be_discarded(self):
        return self.overtaken_operation is self.last_operation and not self.last_operation.is_read()

    def create_xid(self):
        self.call_number += 1
        return int.from_bytes(self.call_number.to_bytes(4, "little"), "big")

    def receive_result(self, xid):
        """Sends a read while a change is unanswered, since a gateway does not report that it has discarded that."""
        while True:
            probe_xid = None
            if not self.last_operation.is_read() and not self.connection.has_input(PROBE_INTERVAL_SECONDS):
                probe_xid = self.create_xid()
                self.connection.send_call(nfs.GETATTR, self.root, xid=probe_xid)
            result = self.connection.receive_result()
            if self.connection.reply_xid == xid:
                return result
            if self.connection.reply_xid == probe_xid and result[0] == nfs.JUKEBOX:
                self.overtaken_operation = self.last_operation

    def exchange(self, xid, *fields):
        deadline = time.monotonic() + RESEND_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            try:
                if self.connection is None:
                    self.reconnection_time = time.monotonic()
                    self.connection = nfs.NfsClient(self.gateway, uid=0)
                self.connection.send_call(*fields, xid=xid)
                if random.random() < self.disconnection_probability:
                    time.sleep(random.uniform(0, 0.005))
                    raise ConnectionAbortedError()
                return self.receive_result(xid)
            except OSError:
                self.last_operation.was_resent = True
                if self.connection:
                    self.connection.close()
                self.connection = None
                time.sleep(0.05)
        return None, b""

    def call(self, *fields):
        status, result = self.exchange(self.create_xid(), *fields)
        assert status != nfs.JUKEBOX or fields[0] in (nfs.LOOKUP, nfs.READ), f"procedure {fields[0]} got JUKEBOX"
        if status != nfs.OK:
            raise NfsError(status)
        return result

    def look_up(self, name):
        return nfs.decode_opaque(self.call(nfs.LOOKUP, self.root, name))

    def find_handle(self, key):
        if key not in self.handles:
            self.handles[key] = self.look_up(key.encode())
        return self.handles[key]

    def read_bytes(self, key):
        if key == self.name_key:
            self.look_up(self.name_value.encode())
            return self.encode(key, self.name_value)
        result = self.call(nfs.READ, self.find_handle(key), 0, 0, get_read_size(key))
        return nfs.decode_opaque(result[READ_DATA_OFFSET:])

    def write_bytes(self, key, data):
        if key != self.name_key:
            self.call(nfs.WRITE, self.find_handle(key), 0, 0, len(data), nfs.FILE_SYNC, data)
            return
        value = self.decode(key, data)
        if self.name_value is None:
            self.call(nfs.CREATE, self.root, value.encode(), nfs.GUARDED, *nfs.NO_ATTRIBUTES)
        else:
            self.call(nfs.RENAME, self.root, self.name_value.encode(), self.root, value.encode())
        self.name_value = value
