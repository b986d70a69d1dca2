"""libnbd connections to a gateway."""

import socket
import struct

import nbd

REQUEST_HEADER = struct.Struct(">IHHQQI")
REQUEST_MAGIC = 0x25609513
DISCONNECT_REQUEST = REQUEST_HEADER.pack(REQUEST_MAGIC, 0, 2, 0, 0, 0)


def get_export_uri(gateway, volume_name):
    return f"nbd://{gateway.address}/{volume_name}"


def connect_export(gateway, volume_name, is_structured=True):
    """Returns a handle that sends invalid requests too, instead of rejecting them itself."""
    handle = nbd.NBD()
    handle.set_strict_mode(0)
    handle.set_request_structured_replies(is_structured)
    handle.add_meta_context(nbd.CONTEXT_BASE_ALLOCATION)
    handle.connect_uri(get_export_uri(gateway, volume_name))
    return handle


def connect_as_other_machine(gateway, volume_name):
    """Returns a handle whose source address differs from that of the other clients."""
    client = socket.create_connection((gateway.host, gateway.port), source_address=("127.0.0.2", 0))
    handle = nbd.NBD()
    handle.set_strict_mode(0)
    handle.add_meta_context(nbd.CONTEXT_BASE_ALLOCATION)
    handle.set_export_name(volume_name)
    handle.connect_socket(client.detach())
    return handle


def connect_raw_export(gateway, volume_name):
    """Returns a socket whose handshake is complete, and on which replies are simple."""
    return run_raw_handshake(socket.create_connection((gateway.host, gateway.port), 60), volume_name)


def connect_unix_socket(gateway):
    client = socket.socket(socket.AF_UNIX)
    client.settimeout(60)
    client.connect(str(gateway.path))
    return client


def run_raw_handshake(client, volume_name):
    client.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(volume_name)) + volume_name.encode())
    with client.makefile("rb") as reader:
        assert len(reader.read(28)) == 28
    return client


def encode_read_request(cookie, offset, length):
    return REQUEST_HEADER.pack(REQUEST_MAGIC, 0, 0, cookie, offset, length)


def encode_write_request(cookie, offset, data):
    return REQUEST_HEADER.pack(REQUEST_MAGIC, 0, 1, cookie, offset, len(data)) + data


def list_allocated_ranges(handle):
    """Returns the maximal (offset, length) ranges that block status does not report as holes."""
    ranges = []
    position = 0

    def record_extents(_context, _offset, entries, _error):
        nonlocal position
        for length, flags in zip(entries[::2], entries[1::2]):
            if not flags & nbd.STATE_HOLE:
                start = ranges.pop()[0] if ranges and sum(ranges[-1]) == position else position
                ranges.append((start, position + length - start))
            position += length

    while position < handle.get_size():
        handle.block_status(min(handle.get_size() - position, 1 << 31), position, record_extents)
    return ranges
