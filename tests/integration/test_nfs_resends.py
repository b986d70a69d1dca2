"""An NFS call runs at most once, and one that was refused or abandoned destroys nothing."""

import time

import pytest

from harness import nfs_client as nfs
from harness import reserve_port, wait_until
from harness.environment import read_metric_sum
from harness.files import create_tree, send_verb
from harness.gateway import freeze_gateway
from harness.nfs_client import NfsClient

LINK, UNCHECKED = 15, 0
SIZE_ZERO = (0, 0, 0, 1, 0, 0, 0, 0)


@pytest.fixture(scope="module")
def shared_cluster(create_module_cluster):
    return create_module_cluster(3)


@pytest.fixture(scope="module")
def gateway(shared_cluster):
    return shared_cluster.start_gateway("nfs")


@pytest.fixture
def second_gateway(shared_cluster):
    """A gateway of one test, which may freeze it and read its metrics."""
    metrics_address = f"127.0.0.1:{reserve_port()}"
    server = shared_cluster.start_gateway("nfs", "--metrics-listen", metrics_address)
    server.count_connections = lambda: read_metric_sum(metrics_address, "fhv_nfs_connections")
    server.count_discarded_calls = lambda: read_metric_sum(metrics_address, "fhv_nfs_discarded_calls_total")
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


def test_delayed_original_of_a_connections_first_change_does_not_run(gateway, second_gateway, tree):
    setup_client, client = NfsClient(gateway), NfsClient(second_gateway)
    setup_client.create_file(setup_client.mount(tree), b"file")
    root = client.mount(tree)
    with freeze_gateway(second_gateway):
        client.send_call(nfs.REMOVE, root, b"file")
        reply = NfsClient(gateway).call(nfs.REMOVE, root, b"file", xid=client.next_xid - 1)
        write_file(setup_client, setup_client.create_file(root, b"file"), 0, b"later")
    assert client.receive_result() == reply
    assert read_path(client, root, b"file") == b"later"


@pytest.mark.parametrize("event", ["gateway pause", "mount of another tree", "second mount of the tree"])
def test_resend_is_recognized_after(shared_cluster, second_gateway, tree, event):
    other_tree = create_tree(shared_cluster)
    client = NfsClient(second_gateway)
    root, other_root = client.mount(tree), client.mount(other_tree)
    xid, reply = remove_and_recreate_file(client, root)

    reconnected = NfsClient(second_gateway)
    reconnected.next_xid = client.next_xid
    assert reconnected.call(nfs.GETATTR, root)[0] == nfs.OK
    if event == "gateway pause":
        with freeze_gateway(second_gateway):
            reconnected.send_call(nfs.REMOVE, root, b"file", xid=xid)
            time.sleep(5.5)
    else:
        assert reconnected.call(nfs.FSINFO, other_root if event == "mount of another tree" else root)[0] == nfs.OK
        reconnected.send_call(nfs.REMOVE, root, b"file", xid=xid)
    assert reconnected.receive_result() == reply
    assert read_path(client, root, b"file") == b"later"


def remove_and_recreate_file(client, root, has_file=False):
    """Returns the transaction id and the reply of the REMOVE."""
    if not has_file:
        client.create_file(root, b"file")
    xid = client.next_xid
    reply = client.call(nfs.REMOVE, root, b"file")
    write_file(client, client.create_file(root, b"file"), 0, b"later")
    return xid, reply


@pytest.mark.parametrize("xid_distance", [5000, 0x123456])
def test_resend_is_recognized_after_5000_other_calls(gateway, tree, xid_distance):
    client, reconnected = NfsClient(gateway), NfsClient(gateway)
    root = client.mount(tree)
    xid, reply = remove_and_recreate_file(client, root)
    reconnected.next_xid = xid - xid_distance
    for _ in range(100):
        reconnected.call_all([(nfs.GETATTR, root)] * 50)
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


def test_detached_tree_refuses_reads_with_jukebox_and_discards_changes(shared_cluster, second_gateway, tree):
    client = NfsClient(second_gateway)
    root = client.mount(tree)
    send_verb(shared_cluster, "detach", tree)
    xid = client.next_xid
    client.send_call(nfs.MKDIR, root, b"lock", *nfs.NO_ATTRIBUTES)
    wait_until(lambda: second_gateway.count_discarded_calls() == 1)
    assert client.call(nfs.GETATTR, root)[0] == nfs.JUKEBOX and client.reply_xid != xid

    send_verb(shared_cluster, "attach", tree)
    client.wait_for_close()
    reconnected = NfsClient(second_gateway)
    assert reconnected.call(nfs.LOOKUP, root, b"lock")[0] == nfs.NOENT
    assert reconnected.call(nfs.MKDIR, root, b"lock", *nfs.NO_ATTRIBUTES, xid=xid)[0] == nfs.OK


def test_deletion_of_a_detached_tree_ends_the_wait_for_a_discarded_change(shared_cluster, second_gateway, tree):
    client = NfsClient(second_gateway)
    root = client.mount(tree)
    send_verb(shared_cluster, "detach", tree)
    client.send_call(nfs.REMOVE, root, b"file")
    wait_until(lambda: second_gateway.count_discarded_calls() == 1)
    shared_cluster.run("volume", "delete", tree, "--force")
    client.wait_for_close()
    assert NfsClient(second_gateway).call(nfs.REMOVE, root, b"file", xid=client.next_xid - 1)[0] == nfs.STALE


def test_late_resends_that_meet_a_detached_tree_run_once(shared_cluster, gateway, second_gateway, tree):
    client, reconnected = NfsClient(gateway), NfsClient(second_gateway)
    root = client.mount(tree)
    (early_xid, early_reply), *late_calls = (remove_and_recreate_file(client, root, has_file=index > 0)
                                             for index in range(3))
    send_verb(shared_cluster, "detach", tree)
    reconnected.send_call(nfs.REMOVE, root, b"file", xid=early_xid)
    assert reconnected.call(nfs.GETATTR, root)[0] == nfs.JUKEBOX and reconnected.reply_xid != early_xid
    time.sleep(5.1)  # Earlier changes of a new connection wait in the gateway.
    for xid, _ in late_calls:
        reconnected.send_call(nfs.REMOVE, root, b"file", xid=xid)
    wait_until(lambda: second_gateway.count_discarded_calls() == len(late_calls))

    send_verb(shared_cluster, "attach", tree)
    assert reconnected.receive_result() == early_reply
    reconnected.wait_for_close()
    for xid, reply in late_calls:
        assert NfsClient(gateway).call(nfs.REMOVE, root, b"file", xid=xid) == reply
    assert read_path(client, root, b"file") == b"later"
    assert NfsClient(second_gateway).call(nfs.REMOVE, root, b"file", xid=client.next_xid)[0] == nfs.OK
    assert client.call(nfs.LOOKUP, root, b"file")[0] == nfs.NOENT


def test_discarded_resend_of_a_replaced_write_gets_its_first_reply(shared_cluster, gateway, second_gateway, tree):
    client, reconnected = NfsClient(gateway), NfsClient(second_gateway)
    root = client.mount(tree)
    file = client.create_file(root, b"file")
    call, xid = (nfs.WRITE, file, 0, 0, 5, nfs.FILE_SYNC, b"first"), client.next_xid
    reply = client.call(*call)
    write_file(client, file, 0, b"later")
    assert reconnected.call(nfs.GETATTR, file)[0] == nfs.OK
    send_verb(shared_cluster, "detach", tree)
    time.sleep(5.1)  # Earlier changes of a new connection wait in the gateway.
    reconnected.send_call(*call, xid=xid)
    wait_until(lambda: second_gateway.count_discarded_calls() == 1)

    send_verb(shared_cluster, "attach", tree)
    reconnected.wait_for_close()
    assert NfsClient(second_gateway).call(*call, xid=xid) == reply
    assert read_path(client, root, b"file") == b"later"


def test_call_that_its_resend_overtakes_does_not_fail_an_equal_new_call(shared_cluster, second_gateway, tree):
    client, reconnected = NfsClient(second_gateway), NfsClient(second_gateway)
    root = client.mount(tree)
    client.create_file(root, b"lock")
    send_verb(shared_cluster, "detach", tree)
    reconnected.next_xid = client.next_xid
    reconnected.send_call(nfs.REMOVE, root, b"lock")
    assert reconnected.call(nfs.GETATTR, root)[0] == nfs.JUKEBOX
    client.send_call(nfs.REMOVE, root, b"lock")
    wait_until(lambda: second_gateway.count_discarded_calls() == 1)

    send_verb(shared_cluster, "attach", tree)
    assert reconnected.receive_result()[0] == nfs.OK
    reconnected.create_file(root, b"lock")
    assert reconnected.call(nfs.REMOVE, root, b"lock")[0] == nfs.OK
    assert reconnected.call(nfs.LOOKUP, root, b"lock")[0] == nfs.NOENT


def test_retransmission_of_a_denied_call_is_denied(shared_cluster, gateway, tree):
    client = NfsClient(gateway)
    call = (nfs.MKDIR, client.mount(tree), b"lock", *nfs.NO_ATTRIBUTES)
    shared_cluster.run("export", "set", tree, "127.0.0.1,ro")
    assert client.call(*call)[0] == nfs.ROFS
    shared_cluster.run("export", "set", tree, "127.0.0.1")
    assert client.call(*call, xid=client.reply_xid)[0] == nfs.ROFS
    assert client.call(*call)[0] == nfs.OK


@pytest.mark.parametrize("procedure", ["REMOVE", "RENAME"])
def test_abandoned_unlink_of_a_retained_file_keeps_a_later_write(gateway, second_gateway, tree, procedure):
    old_client, new_client = NfsClient(second_gateway), NfsClient(gateway)
    root = old_client.mount(tree)
    old_client.create_file(root, b"source")
    file = old_client.create_file(root, b"target")
    assert old_client.call(LINK, file, root, b"link")[0] == nfs.OK
    with freeze_gateway(second_gateway):
        source = (root, b"source") if procedure == "RENAME" else ()
        old_client.send_call(getattr(nfs, procedure), *source, root, b"target")
        old_client.close()
        write_file(new_client, file, 0, b"later")
    wait_until(lambda: second_gateway.count_connections() == 0, "the gateway to end the connection")
    NfsClient(second_gateway).create_file(root, b"barrier")
    assert read_path(new_client, root, b"target") == b"later"


def test_abandoned_write_does_not_undo_a_truncating_create(gateway, second_gateway, tree):
    old_client, new_client = NfsClient(second_gateway), NfsClient(gateway)
    root = old_client.mount(tree)
    file = old_client.create_file(root, b"file")
    write_file(old_client, file, 0, b"a" * 8192)
    with freeze_gateway(second_gateway):
        old_client.send_call(nfs.WRITE, file, 0, 8192, 8192, nfs.FILE_SYNC, b"b" * 8192)
        old_client.close()
        assert new_client.call(nfs.CREATE, root, b"file", UNCHECKED, *SIZE_ZERO)[0] == nfs.OK
        write_file(new_client, file, 0, b"c" * 5000)
    wait_until(lambda: second_gateway.count_connections() == 0, "the gateway to end the connection")
    NfsClient(second_gateway).create_file(root, b"barrier")
    assert read_path(new_client, root, b"file") == b"c" * 5000
