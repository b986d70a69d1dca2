"""One NFS client, or one tree, takes neither another's rights nor its resources."""

import contextlib
import re
import socket
import subprocess
import time
from pathlib import Path

import pytest

from harness import nfs_client as nfs
from harness import wait_until
from harness.files import create_tree, send_verb
from harness.gateway import freeze_gateway
from harness.mounts import get_cached_mode_and_size
from harness.nfs_client import NfsClient
from harness.sharded_tree import ShardedTree

ACCESS, PATHCONF = 4, 20
ACCESS_READ_AND_LOOKUP, ACCESS_ALL = 0x03, 0x1F
MIB = 1 << 20


@pytest.fixture(scope="module")
def shared_cluster(create_module_cluster):
    return create_module_cluster(3)


@pytest.fixture
def gateway(shared_cluster):
    server = shared_cluster.start_gateway("nfs", "--retry-timeout", "120s")
    yield server
    server.stop()


@pytest.fixture
def tree(shared_cluster):
    return create_tree(shared_cluster)


def test_unread_replies_are_bounded_and_delay_no_other_client(shared_cluster, gateway, tree):
    def read_resident_size():
        return int(re.search(r"VmRSS:\s+(\d+)", Path(f"/proc/{gateway.process.pid}/status").read_text())[1]) * 1024

    def create_large_file(client, name):
        file = client.create_file(client.mount(name), b"file")
        assert client.call(nfs.WRITE, file, 0, 0, MIB, nfs.FILE_SYNC, b"x" * MIB)[0] == nfs.OK
        return file

    other_tree = create_tree(shared_cluster)
    clients = [NfsClient(gateway) for _ in range(16)]
    file = create_large_file(clients[0], tree)
    initial_size = read_resident_size()
    for client in clients:
        for _ in range(64):
            client.send_call(nfs.READ, file, 0, 0, MIB)
    wait_until(lambda: read_resident_size() > initial_size + 128 * MIB, "the gateway to buffer replies")
    time.sleep(1)
    # This reply follows those of all earlier reads on the gateway's connection to the owner.
    assert NfsClient(gateway, source_host="127.0.0.2").call(nfs.READ, file, 0, 0, MIB)[0] == nfs.OK
    create_large_file(NfsClient(gateway), other_tree)
    assert read_resident_size() < initial_size + 768 * MIB


@pytest.mark.parametrize("reconnects", [False, True])
def test_changes_for_a_detached_tree_do_not_block_another_on_the_connection(shared_cluster, gateway, tree, reconnects):
    client = NfsClient(gateway)
    detached_root, root = client.mount(tree), client.mount(create_tree(shared_cluster))
    send_verb(shared_cluster, "detach", tree)
    if reconnects:
        client = NfsClient(gateway)
    names = {client.next_xid + index: b"%d" % index for index in range(300)}
    for name in names.values():
        client.send_call(nfs.MKDIR, detached_root, name, *nfs.NO_ATTRIBUTES)
    assert client.call(nfs.GETATTR, root)[0] == nfs.OK and client.reply_xid not in names

    send_verb(shared_cluster, "attach", tree)
    with pytest.raises(ConnectionResetError):
        while True:
            assert client.receive_result()[0] == nfs.OK
    client = NfsClient(gateway)
    for xid, name in names.items():
        client.send_call(nfs.MKDIR, detached_root, name, *nfs.NO_ATTRIBUTES, xid=xid)
    assert [client.receive_result()[0] for _ in names] == [nfs.OK] * len(names)


def test_resends_for_a_limited_tree_do_not_block_another_on_the_next_connection(shared_cluster, gateway, tree):
    client = NfsClient(gateway)
    limited_root, root = client.mount(tree), client.mount(create_tree(shared_cluster))
    shared_cluster.run("volume", "limit", tree, "--iops", 25)
    unanswered_xids = set(range(client.next_xid + 1, client.next_xid + 1001))

    def receive_reply():
        assert client.receive_result()[0] == nfs.OK
        unanswered_xids.discard(client.reply_xid)

    def resend_calls_and_use_other_tree():
        for xid in sorted(unanswered_xids):
            client.send_call(nfs.MKDIR, limited_root, b"%d" % xid, *nfs.NO_ATTRIBUTES, xid=xid)
        client.send_call(nfs.GETATTR, root)
        while client.reply_xid != client.next_xid - 1:
            receive_reply()

    resend_calls_and_use_other_tree()
    with pytest.raises(ConnectionResetError):
        while True:
            receive_reply()
    client = NfsClient(gateway)
    resend_calls_and_use_other_tree()
    assert len(unanswered_xids) > 500


@pytest.mark.root
@pytest.mark.parametrize("is_shared", [True, False])
def test_reads_of_down_shards_block_no_other_call_of_their_tree(create_cluster, is_shared):
    """No shard has enough of the reads to fill the connection, but all together do."""
    cluster, spare_nodes, read_count = create_cluster(5), ["n3", "n4"], 400
    cluster.run("node", "cordon", *spare_nodes)
    tree, other_tree = ShardedTree(cluster, "tree"), create_tree(cluster)
    content = tree.write_offloaded_file("file", 64 * MIB)
    cluster.run("node", "uncordon", *spare_nodes)
    tree.move_data_shards(*spare_nodes)
    client = NfsClient(cluster.start_gateway("nfs", "--retry-timeout", "10m"))
    other_tree_calls = [(nfs.GETATTR, client.mount(other_tree))] if is_shared else []
    root = client.mount("tree")
    file = nfs.decode_opaque(client.call(nfs.LOOKUP, root, b"file")[1])
    offsets = {client.next_xid + index: index * len(content) // read_count for index in range(read_count)}

    def receive_read_or_other_result():
        """Returns the status of any call but those reads."""
        status, result = client.receive_result()
        if (offset := offsets.pop(client.reply_xid, None)) is None:
            return status
        assert status == nfs.JUKEBOX or (status, result[-4:]) == (nfs.OK, content[offset:offset + 4])
        return None

    for node_name in spare_nodes:
        cluster.pause(node_name)
    try:
        for offset in offsets.values():
            client.send_call(nfs.READ, file, 0, offset, 4)
        for call in *other_tree_calls, (nfs.MKDIR, root, b"directory", *nfs.NO_ATTRIBUTES), (nfs.GETATTR, root):
            client.send_call(*call)
            while (status := receive_read_or_other_result()) is None:
                pass
            assert status == nfs.OK
        assert offsets
    finally:
        for node_name in spare_nodes:
            cluster.resume(node_name)
    while offsets:
        receive_read_or_other_result()


@pytest.mark.parametrize(("rule", "expected_status"), [("127.0.0.1,ro", nfs.ROFS), ("--none", nfs.ACCES)])
def test_refused_changes_allocate_nothing(shared_cluster, gateway, tree, rule, expected_status):
    client = NfsClient(gateway)
    root = client.mount(tree)
    shared_cluster.run("export", "set", tree, rule)
    allocated_bytes = shared_cluster.get_volume(tree)["allocated_bytes"]
    for _ in range(100):
        assert client.call(nfs.REMOVE, root, b"absent")[0] == expected_status
    assert shared_cluster.get_volume(tree)["allocated_bytes"] == allocated_bytes


def test_export_rules_apply_to_access_fsinfo_and_pathconf(shared_cluster, gateway, tree):
    client = NfsClient(gateway)
    root = client.mount(tree)
    assert client.call(ACCESS, root, ACCESS_ALL)[1][-1] == ACCESS_ALL
    shared_cluster.run("export", "set", tree, "127.0.0.1,ro")
    assert client.call(ACCESS, root, ACCESS_ALL)[1][-1] == ACCESS_READ_AND_LOOKUP
    shared_cluster.run("export", "set", tree, "--none")
    assert client.call(nfs.FSINFO, root)[0] == client.call(PATHCONF, root)[0] == nfs.ACCES


@pytest.mark.root
def test_another_local_user_needs_the_allow_uid_option(shared_cluster, gateway, tree):
    client = NfsClient(gateway)
    file = client.create_file(client.mount(tree), b"private")
    assert client.call(nfs.WRITE, file, 0, 0, 6, nfs.FILE_SYNC, b"secret")[0] == nfs.OK

    def read_file(server, uid):
        url = f"nfs://{server.host}/{tree}/private?nfsport={server.port}&mountport={server.port}&uid={client.uid}"
        return subprocess.run(["nfs-cat", url], user=uid, capture_output=True, timeout=60, check=False).stdout

    assert read_file(gateway, 0) == b"secret"
    assert b"secret" not in read_file(gateway, 12345)
    assert "--allow-uid 12345" in gateway.log_file.read_text()
    assert read_file(shared_cluster.start_gateway("nfs", "--allow-uid", "12345"), 12345) == b"secret"


def test_local_client_without_an_identifiable_socket_needs_the_allow_address_option(shared_cluster, tree):
    """The kernel reports no owner for a half-closed socket, as for one behind NAT."""
    gateway = shared_cluster.start_gateway("nfs", "--allow-address", "127.0.0.2")
    with freeze_gateway(gateway):
        for host in ("127.0.0.2", "127.0.0.3"):
            NfsClient(gateway, source_host=host).socket.shutdown(socket.SHUT_WR)
    wait_until(lambda: "--allow-address 127.0.0.3" in gateway.log_file.read_text(), "the refusal")
    assert "127.0.0.2" not in gateway.log_file.read_text()
    NfsClient(gateway, source_host="127.0.0.2").mount(tree)


@pytest.mark.root
def test_writes_that_await_a_frozen_reader_delay_no_other_tree(shared_cluster, gateway):
    """The writes exceed the 128 MiB of running requests at which the owner stops reading the gateway's connection."""
    tree, other_tree = (create_tree(shared_cluster, owner="n0", mirror="n1") for _ in range(2))
    writers = [NfsClient(gateway) for _ in range(4)]
    names = [f"log{index}" for index in range(len(writers))]
    files = [writer.create_file(writer.mount(tree), name.encode()) for writer, name in zip(writers, names)]
    observer = NfsClient(gateway)
    other_root = observer.mount(other_tree)
    mount = shared_cluster.start_mount(tree, "--session-timeout", "1h")
    write_count = 35

    def extend_file(writer, file, offset):
        """Returns once the write has run."""
        writer.send_call(nfs.WRITE, file, 0, offset, MIB, nfs.FILE_SYNC, bytes(MIB))
        wait_until(lambda: int.from_bytes(observer.call(nfs.GETATTR, file)[1][20:28], "big") == offset + MIB,
                   "the write to run", interval=0.005)

    def has_reply(writer):
        """Up to two bytes can precede a reply as probes."""
        return writer.has_input(0) and len(writer.socket.recv(3, socket.MSG_PEEK)) == 3

    with contextlib.ExitStack() as stack:
        readers = [stack.enter_context((mount.path / name).open("rb", 0)) for name in names]
        with freeze_gateway(mount):  # A subprocess would wait for the mount, to close its copies of the descriptors.
            for index in range(write_count):
                for writer, file in zip(writers, files):
                    extend_file(writer, file, index * MIB)
            assert observer.call(nfs.GETATTR, other_root)[0] == nfs.OK
            assert not any(map(has_reply, writers))
        for writer, reader in zip(writers, readers):
            assert [writer.receive_result()[0] for _ in range(write_count)] == [nfs.OK] * write_count
            assert get_cached_mode_and_size(reader.fileno())[1] == write_count * MIB
