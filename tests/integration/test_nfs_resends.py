"""An NFS call runs at most once, and one that was refused or abandoned destroys nothing."""

import contextlib
import ctypes
import socket
import struct
import time

import pytest

from harness import nfs_client as nfs
from harness import reserve_port, wait_until
from harness.environment import read_metric_sum
from harness.files import create_tree, send_verb
from harness.gateway import freeze_gateway
from harness.nfs_client import NfsClient

LINK, UNCHECKED = 15, 0
SO_ATTACH_FILTER, SO_DETACH_FILTER, BPF_RET = 26, 27, 6
SIZE_ZERO = (0, 0, 0, 1, 0, 0, 0, 0)


@pytest.fixture(scope="module")
def shared_cluster(create_module_cluster):
    return create_module_cluster(3)


@pytest.fixture(scope="module")
def gateway(shared_cluster):
    return shared_cluster.start_gateway("nfs")


@pytest.fixture
def frozen_gateway(shared_cluster):
    """A second gateway, which the test freezes."""
    metrics_address = f"127.0.0.1:{reserve_port()}"
    server = shared_cluster.start_gateway("nfs", "--metrics-listen", metrics_address)
    server.count_connections = lambda: read_metric_sum(metrics_address, "fhv_nfs_connections")
    yield server
    server.stop()


@pytest.fixture
def tree(shared_cluster):
    return create_tree(shared_cluster)


def write_file(client, file, offset, data):
    assert client.call(nfs.WRITE, file, 0, offset, len(data), nfs.FILE_SYNC, data)[0] == nfs.OK


def read_path(client, root, name):
    status, result = client.call(nfs.LOOKUP, root, name)
    assert status == nfs.OK
    return nfs.decode_opaque(client.call(nfs.READ, nfs.decode_opaque(result), 0, 0, 65536)[1][96:])


def test_delayed_original_of_a_connections_first_change_does_not_run(gateway, frozen_gateway, tree):
    setup_client, client = NfsClient(gateway), NfsClient(frozen_gateway)
    setup_client.create_file(setup_client.mount(tree), b"file")
    root = client.mount(tree)
    with freeze_gateway(frozen_gateway):
        client.send_call(nfs.REMOVE, root, b"file")
        reply = NfsClient(gateway).call(nfs.REMOVE, root, b"file", xid=client.next_xid - 1)
        write_file(setup_client, setup_client.create_file(root, b"file"), 0, b"later")
    assert client.receive_result() == reply
    assert read_path(client, root, b"file") == b"later"


@pytest.mark.parametrize("event", ["gateway pause", "mount of another tree", "second mount of the tree"])
def test_resend_is_recognized_after(shared_cluster, frozen_gateway, tree, event):
    other_tree = create_tree(shared_cluster)
    client = NfsClient(frozen_gateway)
    root, other_root = client.mount(tree), client.mount(other_tree)
    xid, reply = remove_and_recreate_file(client, root)

    reconnected = NfsClient(frozen_gateway)
    reconnected.next_xid = client.next_xid
    assert reconnected.call(nfs.GETATTR, root)[0] == nfs.OK
    if event == "gateway pause":
        with freeze_gateway(frozen_gateway):
            reconnected.send_call(nfs.REMOVE, root, b"file", xid=xid)
            time.sleep(5.5)
    else:
        assert reconnected.call(nfs.FSINFO, other_root if event == "mount of another tree" else root)[0] == nfs.OK
        reconnected.send_call(nfs.REMOVE, root, b"file", xid=xid)
    assert reconnected.receive_result() == reply
    assert read_path(client, root, b"file") == b"later"


def remove_and_recreate_file(client, root):
    """Returns the transaction id and the reply of the REMOVE."""
    client.create_file(root, b"file")
    xid = client.next_xid
    reply = client.call(nfs.REMOVE, root, b"file")
    write_file(client, client.create_file(root, b"file"), 0, b"later")
    return xid, reply


@pytest.mark.parametrize("delay", ["idle time", "5,000 calls"])
def test_resend_is_recognized_after_the_resend_period(gateway, tree, delay):
    client, reconnected = NfsClient(gateway), NfsClient(gateway)
    root = client.mount(tree)
    xid, reply = remove_and_recreate_file(client, root)
    reconnected.next_xid = xid - 5000
    for _ in range(1 if delay == "idle time" else 100):
        reconnected.call_all([(nfs.GETATTR, root)] * 50)
    if delay == "idle time":
        time.sleep(6)  # Above the resend period.
    assert reconnected.call(nfs.REMOVE, root, b"file", xid=xid) == reply
    assert read_path(client, root, b"file") == b"later"


def test_resend_is_recognized_after_another_connection_of_its_address_has_used_its_slot(gateway, tree):
    """With `nconnect` or behind NAT, each connection has a counter of its own."""
    client, other_client = NfsClient(gateway), NfsClient(gateway)
    root = client.mount(tree)
    xid, reply = remove_and_recreate_file(client, root)
    for mask in (0x1000, 0x2000):  # These bits do not select the slot.
        assert other_client.call(nfs.MKDIR, root, b"%d" % mask, *nfs.NO_ATTRIBUTES, xid=xid ^ mask)[0] == nfs.OK
    assert NfsClient(gateway).call(nfs.REMOVE, root, b"file", xid=xid) == reply
    assert read_path(client, root, b"file") == b"later"


@pytest.mark.parametrize("cause", ["later calls", "two other connections"])
def test_resend_whose_result_was_evicted_fails_without_effect(gateway, tree, cause):
    client = NfsClient(gateway)
    root = client.mount(tree)
    xid, _ = remove_and_recreate_file(client, root)
    for mask in (0x1000, 0x2000):  # These bits do not select the slot.
        sender = client if cause == "later calls" else NfsClient(gateway)
        assert sender.call(nfs.MKDIR, root, b"%d" % mask, *nfs.NO_ATTRIBUTES, xid=xid ^ mask)[0] == nfs.OK
    assert NfsClient(gateway).call(nfs.REMOVE, root, b"file", xid=xid)[0] == nfs.IO
    assert read_path(client, root, b"file") == b"later"


@contextlib.contextmanager
def drop_incoming_packets(client):
    drop_instruction = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RET, 0, 0, 0))
    filter_program = struct.pack("HP", 1, ctypes.addressof(drop_instruction))
    client.socket.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, filter_program)
    yield
    client.socket.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)


@pytest.mark.parametrize("evidence", ["unacknowledged probes", "earlier transaction id"])
def test_resend_after_an_outage_is_not_refused(shared_cluster, gateway, tree, evidence):
    client = NfsClient(gateway)
    root = client.mount(tree)
    xid, reply = remove_and_recreate_file(client, root)
    send_verb(shared_cluster, "detach", tree)
    reconnected = NfsClient(gateway)
    reconnected.next_xid = client.next_xid
    first_xid = xid - 1 if evidence == "unacknowledged probes" else None
    assert reconnected.call(nfs.GETATTR, root, xid=first_xid)[0] == nfs.JUKEBOX
    with drop_incoming_packets(reconnected) if evidence == "unacknowledged probes" else contextlib.nullcontext():
        time.sleep(6)  # Above the resend period.
    reconnected.send_call(nfs.REMOVE, root, b"file", xid=xid)
    assert reconnected.call(nfs.GETATTR, root)[0] == nfs.JUKEBOX and reconnected.reply_xid != xid
    send_verb(shared_cluster, "attach", tree)
    assert reconnected.receive_result() == reply
    assert read_path(client, root, b"file") == b"later"


def connect_and_end_resend_period(gateway, root, next_xid):
    client = NfsClient(gateway)
    client.next_xid = next_xid - 5000
    for _ in range(100):  # Ends the resend period without depending on time.
        client.call_all([(nfs.GETATTR, root)] * 50)
    return client


def refuse_late_resend(shared_cluster, gateway, tree):
    """Resends a REMOVE that has run. Returns both connections and the root's handle.

    A proxy acknowledges the keepalive probes, so an outage behind it looks like idle time.
    """
    client = NfsClient(gateway)
    root = client.mount(tree)
    xid, _ = remove_and_recreate_file(client, root)
    reconnected = connect_and_end_resend_period(gateway, root, xid)
    reconnected.next_xid = client.next_xid
    send_verb(shared_cluster, "detach", tree)
    assert reconnected.call(nfs.REMOVE, root, b"file", xid=xid)[0] == nfs.JUKEBOX
    assert reconnected.call(nfs.REMOVE, root, b"file")[0] == nfs.JUKEBOX
    send_verb(shared_cluster, "attach", tree)
    wait_until(lambda: reconnected.call(nfs.GETATTR, root)[0] == nfs.OK)
    return client, reconnected, root


@pytest.mark.parametrize("event", ["none", "change", "timeout"])
def test_call_that_may_follow_an_abandoned_resend_fails_once(shared_cluster, gateway, tree, event):
    client, reconnected, root = refuse_late_resend(shared_cluster, gateway, tree)
    if event == "change":
        reconnected.create_file(root, b"other")
    elif event == "timeout":
        time.sleep(16)  # Linux retries after 5 s.
    xid = reconnected.next_xid + 100
    for _ in range(2):
        assert reconnected.call(nfs.REMOVE, root, b"file", xid=xid)[0] == nfs.IO
    assert read_path(client, root, b"file") == b"later"
    assert reconnected.call(nfs.REMOVE, root, b"file")[0] == nfs.OK
    assert client.call(nfs.LOOKUP, root, b"file")[0] == nfs.NOENT


@pytest.mark.parametrize("reconnects", [False, True])
def test_retry_of_a_refused_late_resend_does_not_run_on_another_connection(shared_cluster, gateway, tree, reconnects):
    client, reconnected, root = refuse_late_resend(shared_cluster, gateway, tree)
    if reconnects:
        reconnected.close()
        next_xid, reconnected = reconnected.next_xid, NfsClient(gateway)
        reconnected.next_xid = next_xid
    assert reconnected.call(nfs.REMOVE, root, b"file")[0] == nfs.IO
    assert NfsClient(gateway).call(nfs.REMOVE, root, b"file", xid=reconnected.reply_xid)[0] == nfs.IO
    assert read_path(client, root, b"file") == b"later"
    assert reconnected.call(nfs.REMOVE, root, b"file")[0] == nfs.OK
    assert client.call(nfs.LOOKUP, root, b"file")[0] == nfs.NOENT


def test_retry_of_a_refused_late_resend_does_not_run_after_a_second_mount(shared_cluster, gateway, tree):
    client, refused, root = refuse_late_resend(shared_cluster, gateway, tree)
    reconnected = NfsClient(gateway)
    reconnected.next_xid = refused.next_xid
    reconnected.mount(tree)
    assert reconnected.call(nfs.REMOVE, root, b"file")[0] == nfs.IO
    assert read_path(client, root, b"file") == b"later"


@pytest.mark.parametrize("executed_call", ["first", "second"])
def test_equal_late_calls_on_two_connections_do_not_run_twice(shared_cluster, gateway, tree, executed_call):
    client = NfsClient(gateway)
    root = client.mount(tree)
    xid, _ = remove_and_recreate_file(client, root)
    first_xid, second_xid = (xid, xid + 100) if executed_call == "first" else (xid + 100, xid)
    first, second = (connect_and_end_resend_period(gateway, root, xid + 200) for _ in range(2))
    send_verb(shared_cluster, "detach", tree)
    assert first.call(nfs.REMOVE, root, b"file", xid=first_xid)[0] == nfs.JUKEBOX
    second.send_call(nfs.REMOVE, root, b"file", xid=second_xid)
    for _ in range(2):
        assert second.call(nfs.GETATTR, root)[0] == nfs.JUKEBOX and second.reply_xid != second_xid
    send_verb(shared_cluster, "attach", tree)
    assert second.receive_result()[0] == (nfs.IO if executed_call == "first" else nfs.OK)
    assert read_path(client, root, b"file") == b"later"


def test_write_that_equals_a_refused_late_resend_succeeds_only_if_the_file_has_its_data(shared_cluster, gateway, tree):
    def send_writes(sender):
        return [sender.call(nfs.WRITE, file, 0, offset, 4, nfs.FILE_SYNC, b"data")[0] for offset in (0, 4, 8)]

    client = NfsClient(gateway)
    root = client.mount(tree)
    file = client.create_file(root, b"file")
    reconnected = connect_and_end_resend_period(gateway, root, client.next_xid)
    assert send_writes(client) == [nfs.OK] * 3
    write_file(client, file, 0, b"next")
    send_verb(shared_cluster, "detach", tree)
    assert send_writes(reconnected) == [nfs.JUKEBOX] * 3
    send_verb(shared_cluster, "attach", tree)
    wait_until(lambda: reconnected.call(nfs.GETATTR, root)[0] == nfs.OK)
    assert send_writes(reconnected) == [nfs.IO, nfs.OK, nfs.OK]
    assert read_path(client, root, b"file") == b"nextdatadata"
    assert send_writes(reconnected) == [nfs.OK] * 3
    assert read_path(client, root, b"file") == b"data" * 3


def test_retransmission_of_a_refused_call_is_refused(shared_cluster, gateway, tree):
    client = NfsClient(gateway)
    call = (nfs.MKDIR, client.mount(tree), b"lock", *nfs.NO_ATTRIBUTES)
    send_verb(shared_cluster, "detach", tree)
    assert client.call(*call)[0] == nfs.JUKEBOX
    send_verb(shared_cluster, "attach", tree)
    assert client.call(*call, xid=client.reply_xid)[0] == nfs.JUKEBOX
    assert client.call(*call)[0] == nfs.OK


@pytest.mark.parametrize("procedure", ["REMOVE", "RENAME"])
def test_abandoned_unlink_of_a_retained_file_keeps_a_later_write(gateway, frozen_gateway, tree, procedure):
    old_client, new_client = NfsClient(frozen_gateway), NfsClient(gateway)
    root = old_client.mount(tree)
    old_client.create_file(root, b"source")
    file = old_client.create_file(root, b"target")
    assert old_client.call(LINK, file, root, b"link")[0] == nfs.OK
    with freeze_gateway(frozen_gateway):
        source = (root, b"source") if procedure == "RENAME" else ()
        old_client.send_call(getattr(nfs, procedure), *source, root, b"target")
        old_client.close()
        write_file(new_client, file, 0, b"later")
    wait_until(lambda: frozen_gateway.count_connections() == 0, "the gateway to end the connection")
    NfsClient(frozen_gateway).create_file(root, b"barrier")
    assert read_path(new_client, root, b"target") == b"later"


def test_abandoned_write_does_not_undo_a_truncating_create(gateway, frozen_gateway, tree):
    old_client, new_client = NfsClient(frozen_gateway), NfsClient(gateway)
    root = old_client.mount(tree)
    file = old_client.create_file(root, b"file")
    write_file(old_client, file, 0, b"a" * 8192)
    with freeze_gateway(frozen_gateway):
        old_client.send_call(nfs.WRITE, file, 0, 8192, 8192, nfs.FILE_SYNC, b"b" * 8192)
        old_client.close()
        assert new_client.call(nfs.CREATE, root, b"file", UNCHECKED, *SIZE_ZERO)[0] == nfs.OK
        write_file(new_client, file, 0, b"c" * 5000)
    wait_until(lambda: frozen_gateway.count_connections() == 0, "the gateway to end the connection")
    NfsClient(frozen_gateway).create_file(root, b"barrier")
    assert read_path(new_client, root, b"file") == b"c" * 5000
