"""K23: one `locate` request with a false position stops a volume at the next restart of both copies.

No program of the project sends such a position, so this script sends the request in the documented wire format, with
a tenant's credential for the volume. --control reports a position that the volume has reached.
"""

import hashlib
import hmac
import os
import signal
import socket
import struct
import time
import tomllib

from membership_harness import read_marker, require_condition, run_main, write_marker

AUTHENTICATE_FRAME, REQUEST_FRAME, REPLY_FRAME = 1, 2, 3
LOCATE_METHOD = 2


def encode_text(text):
    return bytes([len(text)]) + text.encode()


def encode_aggregate(*fields):
    body = b"".join(fields)
    return struct.pack("<I", len(body)) + body


def encode_frame(kind, method, call_id, body):
    return struct.pack("<IBBHQ", len(body), kind, 0, method, call_id) + body


def report_position(port, credential, generation, sequence):
    """Sends a LocateRequest for the credential's only volume. `generation` and `sequence` must be below 128."""
    volume_name = encode_text(credential["volumes"][0])
    grant = encode_aggregate(
        b"\0", encode_text(credential["name"]), b"\1", volume_name, encode_text(credential["salt"])
    )
    reference = bytes.fromhex(credential["root_key_id"]) + hashlib.sha256(grant).digest()
    client_hello = b"FHVC" + struct.pack("<HBB", 1, 0, 0) + reference + os.urandom(32)
    with socket.create_connection(("127.0.0.1", port), 5) as connection, connection.makefile("rb") as reader:
        connection.sendall(client_hello)
        transcript = hashlib.sha256(client_hello + reader.read(72)[:40] + bytes(32)).digest()
        proof = hmac.digest(bytes.fromhex(credential["key"]), b"fhv client proof\0" + transcript, "sha256")
        request = encode_aggregate(volume_name, bytes(8 + 3), encode_aggregate(bytes([generation, sequence])))
        connection.sendall(
            encode_frame(AUTHENTICATE_FRAME, 0, 0, reference + proof + grant)
            + encode_frame(REQUEST_FRAME, LOCATE_METHOD, 1, request)
        )
        require_condition(reader.read(16)[4] == REPLY_FRAME, "the witness did not answer the locate request")


def run_scenario(cluster, is_control):
    cluster.start_nodes(3)
    cluster.start_nbd_gateway(retry_timeout="5s")
    cluster.create_disk("disk", "--owner", "n0", "--mirror", "n1")
    require_condition(write_marker("disk", "latest"), "the write failed")
    cluster.run_command("credential", "create", "tenant", "--volume-name", "disk", "--output",
                        cluster.directory / "tenant")
    credential = tomllib.loads((cluster.directory / "tenant/credential.toml").read_text())
    report_position(cluster.ports["n2"], credential, generation=1, sequence=1 if is_control else 100)

    for name in ("n0", "n1"):
        cluster.stop_process(name, signal.SIGTERM)
    for name in ("n0", "n1"):
        cluster.start_node(name)
    time.sleep(2)
    text = read_marker("disk")
    cluster.run_command("status", check=False, verbose=True)
    return text != "latest"


run_main(run_scenario)
