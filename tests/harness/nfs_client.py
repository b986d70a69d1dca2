"""A minimal NFSv3 client, for the calls that stock clients cannot be made to send: repeated, altered or malformed."""

import random
import select
import socket
import struct

NFS_PROGRAM, MOUNT_PROGRAM = 100003, 100005
GETATTR, SETATTR, LOOKUP, READ, WRITE, CREATE, MKDIR = 1, 2, 3, 6, 7, 8, 9
REMOVE, RENAME, READDIR, FSSTAT, FSINFO = 12, 14, 16, 18, 19
OK, PERM, NOENT, IO, ACCES, EXIST, XDEV, NOSPC, ROFS = 0, 1, 2, 5, 13, 17, 18, 28, 30
STALE, BADHANDLE, NOT_SYNC, JUKEBOX = 70, 10001, 10002, 10008
GUARDED, EXCLUSIVE, FILE_SYNC = 1, 2, 2
NO_ATTRIBUTES = (0,) * 6
LAST_FRAGMENT = 1 << 31


def encode(*fields):
    """Encodes each int as a 32-bit word, and each bytes value as variable-length opaque data."""
    return b"".join(struct.pack(">I", field) if isinstance(field, int)
                    else struct.pack(">I", len(field)) + field + bytes(-len(field) % 4) for field in fields)


def decode_opaque(data):
    return data[4:4 + int.from_bytes(data[:4], "big")]


class NfsClient:
    def __init__(self, gateway, uid=1001, source_host="127.0.0.1"):
        self.socket = socket.create_connection((gateway.host, gateway.port), 60, (source_host, 0))
        self.reader = self.socket.makefile("rb")
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.uid = uid
        # In both byte orders, over 65,536 from the small ids that tests pass, which the gateway would take for resends.
        self.next_xid = random.getrandbits(31) & ~0x8000 | 0x01000200
        self.reply_xid = None

    def send_call(self, procedure, *fields, xid=None, program=NFS_PROGRAM, version=3):
        if xid is None:
            xid, self.next_xid = self.next_xid, self.next_xid + 1
        credential = encode(0, b"client", self.uid, self.uid, 0)
        record = encode(xid, 0, 2, program, version, procedure, 1, credential, 0, b"", *fields)
        self.socket.sendall(encode(LAST_FRAGMENT | len(record)) + record)

    def has_input(self, timeout_seconds):
        """Ignores what an earlier read has buffered."""
        poller = select.poll()
        poller.register(self.socket, select.POLLIN)
        return bool(poller.poll(1000 * timeout_seconds))

    def close(self):
        self.reader.close()
        self.socket.close()

    def read_exactly(self, size):
        data = self.reader.read(size)
        if len(data) < size:
            raise ConnectionResetError(f"the connection ended after {len(data)} of {size} bytes")
        return data

    def receive_reply(self):
        """Returns the accept status and the bytes after it."""
        record = self.read_exactly(int.from_bytes(self.read_exactly(4), "big") - LAST_FRAGMENT)
        self.reply_xid = int.from_bytes(record[:4], "big")
        assert record[4:20] == encode(1, 0, 0, b"")
        return int.from_bytes(record[20:24], "big"), record[24:]

    def receive_result(self):
        """Returns the NFS status and the bytes after it."""
        accept_status, result = self.receive_reply()
        assert accept_status == 0
        return int.from_bytes(result[:4], "big"), result[4:]

    def call(self, procedure, *fields, **options):
        self.send_call(procedure, *fields, **options)
        return self.receive_result()

    def call_all(self, calls):
        """Pipelines `calls`, which must succeed, and returns their results in order."""
        for call in calls:
            self.send_call(*call)
        results = {}
        for _ in calls:
            status, results[self.reply_xid] = self.receive_result()
            assert status == OK
        return [results[xid] for xid in sorted(results)]

    def wait_for_close(self):
        assert self.reader.read(1) == b"", "the gateway sent a reply instead of closing the connection"

    def try_mount(self, path):
        return self.call(1, path.encode(), program=MOUNT_PROGRAM)

    def mount(self, name):
        status, result = self.try_mount(f"/{name}")
        assert status == OK
        handle = decode_opaque(result)
        assert self.call(FSINFO, handle)[0] == OK
        return handle

    def unmount(self, name):
        self.send_call(3, f"/{name}".encode(), program=MOUNT_PROGRAM)
        assert self.receive_reply() == (0, b"")

    def create_file(self, directory, name):
        status, result = self.call(CREATE, directory, name, GUARDED, *NO_ATTRIBUTES)
        assert status == OK
        return decode_opaque(result[4:])
