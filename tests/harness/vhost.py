"""`fhv gateway vhost`, and a front end whose guest is the test itself."""

import mmap
import os
import select
import socket
import struct
import weakref

from harness.environment import wait_until
from harness.gateway import Server

GET_FEATURES, SET_FEATURES, SET_MEMORY_TABLE, SET_LOG_BASE = 1, 2, 5, 6
SET_QUEUE_SIZE, SET_QUEUE_ADDRESSES, GET_QUEUE_BASE, SET_QUEUE_KICK, SET_QUEUE_CALL = 8, 9, 11, 12, 13
READ, WRITE, GET_ID, DISCARD, WRITE_ZEROES = 0, 1, 8, 11, 13
OK, IO_ERROR, UNSUPPORTED, STARTED, PENDING = 0, 1, 2, 0xf4, 0xff
HAS_NEXT, IS_WRITABLE, IS_INDIRECT = 1, 2, 4
LOG_ALL = 1 << 26

QUEUE_SIZE = 16
MEMORY_SIZE = 4 << 20
DESCRIPTOR_ADDRESS, AVAILABLE_ADDRESS, USED_ADDRESS = 0, 0x1000, 0x2000
SLOT_SIZE = 0x20000  # Request N has its indirect table, header, status and data in slot N + 1.
HEADER_OFFSET, STATUS_OFFSET, DATA_OFFSET = 0x100, 0x200, 0x1000


class VhostGateway(Server):
    """Serves a directory of exports."""

    def __init__(self, cluster, *arguments, name="vhost"):
        self.directory = cluster.root / name
        self.directory.mkdir()
        super().__init__(cluster, name, ["gateway", "vhost", "--listen", f"unix:{self.directory}", *arguments])
        self.start_count = 0

    def start(self):
        self.start_count += 1
        return super().start()

    def is_ready(self):
        return self.log_file.read_text().count("Serving vhost-user-blk") == self.start_count

    def add_export(self, name, content=""):
        path = self.directory / f"{name}.sock"
        (self.directory / f"{name}.export").write_text(content)
        wait_until(path.exists, f"the socket of {name}")
        return path


def get_slot(head):
    return (head + 1) * SLOT_SIZE


class FrontEnd:
    """Has one queue, and keeps its memory across connections, as QEMU does."""

    def __init__(self, path):
        self.path = path
        self.memory_file = os.memfd_create("guest")
        os.ftruncate(self.memory_file, MEMORY_SIZE)
        self.memory = mmap.mmap(self.memory_file, MEMORY_SIZE)
        self.kick, self.call = os.eventfd(0), os.eventfd(0)
        for descriptor in (self.memory_file, self.kick, self.call):
            weakref.finalize(self, os.close, descriptor)
        self.available_index = 0
        self.connect()

    def send_message(self, message_type, payload=b"", descriptors=()):
        socket.send_fds(self.socket, [struct.pack("III", message_type, 1, len(payload)) + payload], descriptors)

    def exchange_message(self, message_type, payload=b"", descriptors=()):
        self.send_message(message_type, payload, descriptors)
        reply, received_descriptors, _, _ = socket.recv_fds(self.socket, 4096, 1)
        if not reply:
            raise ConnectionResetError("the gateway has closed the socket")
        return reply[12:], received_descriptors

    def connect(self, features=0):
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.settimeout(60)
        self.socket.connect(str(self.path))
        self.send_message(SET_FEATURES, struct.pack("Q", features))
        self.send_message(SET_MEMORY_TABLE, struct.pack("5Q", 1, 0, MEMORY_SIZE, 0, 0), [self.memory_file])
        self.start_queue(0, QUEUE_SIZE, DESCRIPTOR_ADDRESS, AVAILABLE_ADDRESS, USED_ADDRESS, self.kick)

    def start_queue(self, index, size, descriptor_address, available_address, used_address, kick):
        self.send_message(SET_QUEUE_SIZE, struct.pack("II", index, size))
        self.send_message(SET_QUEUE_ADDRESSES, struct.pack("II4Q", index, 0, descriptor_address, used_address,
                                                           available_address, used_address))
        self.send_message(SET_QUEUE_CALL, struct.pack("Q", index), [self.call])
        self.send_message(SET_QUEUE_KICK, struct.pack("Q", index), [kick])
        self.exchange_message(GET_FEATURES)

    def submit_descriptors(self, head, descriptors):
        """`descriptors` are (address, length, flags, next)."""
        for index, descriptor in enumerate(descriptors):
            struct.pack_into("QIHH", self.memory, get_slot(head) + 16 * index, *descriptor)
        struct.pack_into("QIHH", self.memory, 16 * head, get_slot(head), 16 * len(descriptors), IS_INDIRECT, 0)
        self.submit_head(head)

    def submit_head(self, head):
        struct.pack_into("H", self.memory, AVAILABLE_ADDRESS + 4 + 2 * (self.available_index % QUEUE_SIZE), head)
        self.available_index += 1
        # struct.pack_into would first store zeros.
        memoryview(self.memory).cast("H")[AVAILABLE_ADDRESS // 2 + 1] = self.available_index & 0xffff
        os.eventfd_write(self.kick, 1)

    def submit_request(self, head, request_type, sector, data, data_address=None):
        """For a read, `data` is the initial content of its buffer."""
        slot, is_input = get_slot(head), request_type in (READ, GET_ID)
        struct.pack_into("IIQ", self.memory, slot + HEADER_OFFSET, request_type, 0, sector)
        self.memory[slot + STATUS_OFFSET] = PENDING
        self.memory[slot + DATA_OFFSET:slot + DATA_OFFSET + len(data)] = data
        self.submit_descriptors(head, [
            (slot + HEADER_OFFSET, 16, HAS_NEXT, 1),
            (data_address or slot + DATA_OFFSET, len(data), HAS_NEXT | (IS_WRITABLE if is_input else 0), 2),
            (slot + STATUS_OFFSET, 1, IS_WRITABLE, 0)])

    def list_used_heads(self):
        """Of the last QUEUE_SIZE completions."""
        used_index = memoryview(self.memory).cast("H")[USED_ADDRESS // 2 + 1]
        return [struct.unpack_from("I", self.memory, USED_ADDRESS + 4 + 8 * (index % QUEUE_SIZE))[0]
                for index in range(used_index)]

    def wait_for_completions(self, pending_count=0):
        while self.count_pending_requests() > pending_count:
            assert select.select([self.call], [], [], 60)[0], "no interrupt has arrived"
            os.eventfd_read(self.call)

    def count_pending_requests(self):
        return (self.available_index - memoryview(self.memory).cast("H")[USED_ADDRESS // 2 + 1]) & 0xffff

    def clear_interrupt(self):
        if select.select([self.call], [], [], 0)[0]:
            os.eventfd_read(self.call)

    def get_data(self, head, length):
        return self.memory[get_slot(head) + DATA_OFFSET:get_slot(head) + DATA_OFFSET + length]

    def get_status(self, head):
        return self.memory[get_slot(head) + STATUS_OFFSET]

    def execute_request(self, request_type, sector, data, data_address=None):
        self.submit_request(0, request_type, sector, data, data_address)
        self.wait_for_completions()
        return self.get_status(0)

    def read_sectors(self, sector, length):
        assert self.execute_request(READ, sector, b"?" * length) == OK
        return self.get_data(0, length)


def send_verb(cluster, verb):
    volume = cluster.get_volume("disk")
    cluster.run("verb", verb, "disk", "--node", volume["owner"], "--generation", volume["generation"])


def execute_write_without_reply(cluster, guest, data):
    """Starts a write of sector 0 with head 1, whose status the gateway cannot store for lack of a dirty log."""
    send_verb(cluster, "detach")
    guest.submit_request(1, WRITE, 0, data)
    guest.submit_request(2, GET_ID, 0, bytes(20))
    guest.wait_for_completions(pending_count=1)
    guest.send_message(SET_FEATURES, struct.pack("Q", LOG_ALL))
    guest.exchange_message(GET_FEATURES)
    send_verb(cluster, "attach")
