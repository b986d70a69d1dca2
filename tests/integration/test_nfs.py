"""The NFS gateway, with libnfs, the Linux client and raw calls."""

import os
import re
import shutil
import socket
import struct
import subprocess

import pytest

from harness import nfs_client as nfs
from harness import reserve_port, wait_until
from harness.environment import read_metric_sum
from harness.files import RETRY_OPTIONS, Mover, create_tree, move_owner, send_verb
from harness.guest import HOST_ADDRESS, Guest
from harness.nfs_client import NfsClient

MOUNT_SCRIPT = """
set -x
options=vers=3,proto=tcp,port={port},mountport={port},mountproto=tcp,nolock,addr={host}
mkdir /strict
mount -t nfs -o $options {host}:/{name} /mnt
mount -t nfs -o $options,noac,lookupcache=none,nosharecache {host}:/{name} /strict
"""
GUEST_SCRIPT = MOUNT_SCRIPT + """
cd /mnt
mkdir -p a/b many && echo text > a/b/file && ln a/b/file hard && ln -s a/b/file soft && mkfifo fifo
mv a/b a/c && chmod 640 hard && truncate -s 2 hard && touch -d '2001-02-03 04:05:06' hard
test "$(cat /strict/a/c/file) $(readlink /strict/soft)" = "te a/b/file"
test "$(stat -c '%a %h %u %Y' /strict/a/c/file)" = "640 2 65534 981173106"
if rmdir a; then exit 1; fi
(cd many && touch $(seq 400))
test "$(ls -l /strict/many | grep -c '^-')" = 400
rm -r many && df /mnt
dd if=/dev/urandom of=/tmp/data bs=1M count=3 && cp /tmp/data data && cmp /tmp/data /strict/data

exec 3>>/strict/log 4<data 5</strict/log
rm data
set +x
echo "files are open"
count=0
while [ ! -e /strict/stop ]; do
  echo $count >&3
  read -r line <&5 && test "$line" = $count
  mkdir next && mv next directory-$count
  count=$((count + 1))
done
cmp /tmp/data - <&4
echo "wrote $count lines"
"""
# Each `echo` sends one WRITE, and no other call.
TWO_WRITERS_SCRIPT = """
options=vers=3,proto=tcp,port={port},mountport={port},mountproto=tcp,nolock,addr={host},sync,actimeo=600
mkdir /other
mount -t nfs -o $options {host}:/{name} /mnt
mount -t nfs -o $options,lookupcache=none {host}:/{other_name} /other
write_lines() {{
  count=1
  while [ ! -e /other/stop ]; do
    echo $count
    count=$((count + 1))
  done
}}
exec 3>/mnt/log 4>/other/log
echo 0 >&3
echo 0 >&4
write_lines >&3 &
echo "files are open"
write_lines >&4
wait $!
"""
# The two mounts have separate caches. One writes the first page while the other has it cached and writes the second.
INTERLEAVED_WRITES_SCRIPT = MOUNT_SCRIPT + """
interleave_writes() {{
  dd if=/dev/zero of=$1/$3 bs=4096 count=2
  exec 3<>$1/$3
  cat $1/$3 > /dev/null
  echo other | dd of=$2/$3 conv=notrunc
  dd if=/dev/zero bs=4096 seek=1 count=1 conv=notrunc >&3
  exec 3>&-
  test "$(head -c 5 $1/$3)" = other
}}
interleave_writes /mnt /strict default
interleave_writes /strict /mnt uncached
"""


@pytest.fixture(scope="module")
def shared_cluster(create_module_cluster):
    return create_module_cluster(4)


@pytest.fixture(scope="module")
def gateway(shared_cluster):
    return shared_cluster.start_gateway("nfs", *RETRY_OPTIONS)


@pytest.fixture
def tree(shared_cluster):
    return create_tree(shared_cluster)


def format_url(gateway, path):
    return f"nfs://{gateway.host}/{path}?nfsport={gateway.port}&mountport={gateway.port}"


def test_libnfs_tools_copy_and_list_while_the_tree_moves(shared_cluster, gateway, tree, tmp_path):
    data = os.urandom(3_000_001)
    (tmp_path / "data").write_bytes(data)
    names = []
    with Mover(shared_cluster, tree, 0.2) as mover:
        while mover.move_count < 3 and mover.is_alive():
            names.append(f"file-{len(names)}")
            url = format_url(gateway, f"{tree}/{names[-1]}")
            subprocess.run(["nfs-cp", tmp_path / "data", url], check=True)
            assert subprocess.check_output(["nfs-cat", url]) == data
    listing = subprocess.check_output(["nfs-ls", format_url(gateway, tree)], text=True)
    assert sorted(re.findall(r" 3000001 (\S+)", listing)) == sorted(names)


def test_libnfs_reads_one_open_file_across_a_move_and_a_failover(cluster, tmp_path):
    name = create_tree(cluster)
    url = format_url(cluster.start_gateway("nfs", *RETRY_OPTIONS), f"{name}/data")
    data = os.urandom(12 << 20)
    (tmp_path / "data").write_bytes(data)
    subprocess.run(["nfs-cp", tmp_path / "data", url], check=True)
    with subprocess.Popen(["nfs-cat", url], stdout=subprocess.PIPE) as reader:
        received = reader.stdout.read(4 << 20)
        move_owner(cluster, name)
        received += reader.stdout.read(4 << 20)
        cluster.kill(cluster.get_volume(name)["owner"])
        received += reader.stdout.read()
    assert reader.returncode == 0 and received == data


@pytest.mark.root
def test_linux_client_keeps_files_open_across_moves_failover_and_gateway_restart(cluster):
    name = create_tree(cluster)
    gateway = cluster.start_gateway("nfs")
    path = cluster.mount(name, *RETRY_OPTIONS)

    def wait_for_progress():
        size = (path / "log").stat().st_size
        wait_until(lambda: (path / "log").stat().st_size > size + 10 or guest.process.poll() is not None,
                   "the guest to append lines", 120)

    script = GUEST_SCRIPT.format(host=HOST_ADDRESS, port=gateway.port, name=name)
    with Guest(cluster.root, script, modules=["nfsv3"], has_network=True) as guest:
        guest.wait_for_output("files are open")
        for _ in range(3):
            move_owner(cluster, name)
            wait_for_progress()
        cluster.kill(cluster.get_volume(name)["owner"])
        wait_for_progress()
        gateway.kill()
        gateway.start()
        wait_for_progress()
        (path / "stop").touch()
        count = int(re.search(r"wrote (\d+) lines", guest.wait_for_success())[1])
    assert (path / "log").read_text().split() == [str(index) for index in range(count)]
    assert len(list(path.glob("directory-*"))) == count


@pytest.mark.root
def test_linux_client_resends_discarded_writes_and_keeps_using_its_other_tree(cluster):
    name, other_name = create_tree(cluster), create_tree(cluster)
    metrics_address = f"127.0.0.1:{reserve_port()}"
    gateway = cluster.start_gateway("nfs", "--metrics-listen", metrics_address)
    path, other_path = (cluster.mount(tree_name, *RETRY_OPTIONS) for tree_name in (name, other_name))

    def wait_for_increase(get_value, description):
        initial_value = get_value()
        wait_until(lambda: get_value() > initial_value, description, 50)  # Below the client's own timeout of 60 s.

    script = TWO_WRITERS_SCRIPT.format(host=HOST_ADDRESS, port=gateway.port, name=name, other_name=other_name)
    with Guest(cluster.root, script, modules=["nfsv3"], has_network=True) as guest:
        guest.wait_for_output("files are open")
        send_verb(cluster, "detach", name)
        wait_until(lambda: read_metric_sum(metrics_address, "fhv_nfs_discarded_calls_total"), "a discarded WRITE")
        wait_for_increase(lambda: (other_path / "log").stat().st_size, "a write to the other tree")
        send_verb(cluster, "attach", name)
        for _ in range(4):
            wait_for_increase(lambda: (path / "log").stat().st_size, "a write to the moved tree")
            move_owner(cluster, name)
        (other_path / "stop").touch()
        guest.wait_for_success()
    for lines in ((root / "log").read_text().split() for root in (path, other_path)):
        assert lines == [str(index) for index in range(len(lines))]


@pytest.mark.root
def test_linux_client_sees_a_write_that_preceded_its_own(shared_cluster, gateway, tree):
    script = INTERLEAVED_WRITES_SCRIPT.format(host=HOST_ADDRESS, port=gateway.port, name=tree)
    with Guest(shared_cluster.root, script, modules=["nfsv3"], has_network=True) as guest:
        guest.wait_for_success()


def test_resent_calls_run_once_across_a_move_and_another_gateway(shared_cluster, gateway, tree):
    client = NfsClient(gateway)
    root = client.mount(tree)
    calls = [(nfs.CREATE, root, b"a", nfs.GUARDED, *nfs.NO_ATTRIBUTES), (nfs.MKDIR, root, b"d", *nfs.NO_ATTRIBUTES),
             (nfs.RENAME, root, b"a", root, b"b"), (nfs.REMOVE, root, b"b")]
    replies = [client.call(*call, xid=xid) for xid, call in enumerate(calls)]
    assert [status for status, _ in replies] == [nfs.OK] * len(calls)

    move_owner(shared_cluster, tree)
    client = NfsClient(shared_cluster.start_gateway("nfs"))
    assert [client.call(*call, xid=xid) for xid, call in enumerate(calls)] == replies
    assert client.call(nfs.LOOKUP, root, b"a")[0] == nfs.NOENT
    assert client.call(*calls[1], xid=100)[0] == nfs.EXIST
    assert client.call(nfs.REMOVE, root, b"another name", xid=3)[0] == nfs.NOENT


@pytest.mark.parametrize("evidence", ["MNT", "FSINFO"])
def test_restarted_client_that_reuses_its_xids_has_its_calls_applied(shared_cluster, gateway, tree, evidence):
    client, other_client = NfsClient(gateway), NfsClient(gateway)
    root = client.mount(tree)
    file = client.create_file(root, b"file")
    calls = [(nfs.WRITE, file, 0, 0, 4, nfs.FILE_SYNC, b"same"), (nfs.MKDIR, root, b"d", *nfs.NO_ATTRIBUTES)]

    def send_calls(sender):
        return [sender.call(*call, xid=xid) for xid, call in enumerate(calls)]

    def overwrite_effects(name):
        assert other_client.call(nfs.WRITE, file, 0, 0, 4, nfs.FILE_SYNC, b"else")[0] == nfs.OK
        assert other_client.call(nfs.RENAME, root, b"d", root, name)[0] == nfs.OK

    def read_effects():
        return other_client.call(nfs.READ, file, 0, 0, 4)[1][-4:], other_client.call(nfs.LOOKUP, root, b"d")[0]

    send_calls(client)
    client.close()
    overwrite_effects(b"first")
    restarted = NfsClient(gateway)
    assert (restarted.try_mount(f"/{tree}") if evidence == "MNT" else restarted.call(nfs.FSINFO, root))[0] == nfs.OK
    replies = send_calls(restarted)
    assert read_effects() == (b"same", nfs.OK)

    # The restarted client's own resends still run once.
    overwrite_effects(b"second")
    move_owner(shared_cluster, tree)
    reconnected = NfsClient(gateway)
    assert send_calls(restarted) == send_calls(reconnected) == replies
    reconnected.mount(tree)
    assert send_calls(reconnected) == replies
    assert read_effects() == (b"else", nfs.NOENT)


@pytest.mark.parametrize("change", ["uid", "write", "chmod"])
def test_exclusive_create_is_repeatable_only_by_its_user_until_the_file_changes(gateway, tree, change):
    client = NfsClient(gateway)
    call = (nfs.CREATE, client.mount(tree), b"lock", nfs.EXCLUSIVE, 12, 34)
    file = nfs.decode_opaque(client.call(*call)[1][4:])
    status, result = client.call(*call)
    assert (status, nfs.decode_opaque(result[4:])) == (nfs.OK, file)
    assert client.call(*call[:-1], 35)[0] == nfs.EXIST
    if change == "uid":
        client.uid += 1
    elif change == "write":
        assert client.call(nfs.WRITE, file, 0, 0, 4, nfs.FILE_SYNC, b"data")[0] == nfs.OK
    else:
        assert client.call(nfs.SETATTR, file, 1, 0o644, *nfs.NO_ATTRIBUTES)[0] == nfs.OK
    assert client.call(*call)[0] == nfs.EXIST


@pytest.mark.parametrize("byte_order", ["big", "little"])
def test_resent_call_is_recognized_after_4095_others(gateway, tree, byte_order):
    """Linux sends its counter in the host's byte order, and other clients in that of the network."""
    client = NfsClient(gateway)
    root = client.mount(tree)
    xids = [int.from_bytes((0x12FFF800 + index).to_bytes(4, byte_order), "big") for index in range(4096)]
    call = (nfs.MKDIR, root, b"d", *nfs.NO_ATTRIBUTES)
    reply = client.call(*call, xid=xids[0])
    for start in range(1, len(xids), 63):
        for xid in xids[start:start + 63]:
            client.send_call(*call, xid=xid)
        assert [client.receive_result()[0] for _ in range(63)] == [nfs.EXIST] * 63
    assert client.call(*call, xid=xids[0]) == reply


def test_redundant_chmod_is_checked_and_its_resend_undoes_nothing(gateway, tree):
    client, other_client = NfsClient(gateway), NfsClient(gateway)
    file = client.create_file(client.mount(tree), b"file")
    other_client.mount(tree)

    def change_mode(sender, mode, **options):
        return sender.call(nfs.SETATTR, file, 1, mode, *nfs.NO_ATTRIBUTES, **options)  # The last word is the guard.

    def get_mode():
        return int.from_bytes(client.call(nfs.GETATTR, file)[1][4:8], "big")

    for xid in range(20):
        change_time = change_mode(client, 0o600)[1][-8:]
        status, result = change_mode(client, 0o600, xid=xid)
        # Only a mutation, which advances the change time, fences a SETATTR of a closed connection.
        assert status == nfs.OK and result[-8:] > change_time
        assert change_mode(other_client, 0o640)[0] == change_mode(client, 0o600, xid=xid)[0] == nfs.OK
        assert get_mode() == 0o640
        assert change_mode(client, 0o600)[0] == nfs.OK and get_mode() == 0o600
        client.uid = 1002
        assert change_mode(client, 0o600)[0] == nfs.PERM
        client.uid = 1001


@pytest.mark.parametrize("mode, modify_time, expected_status",
                         [(0o666, (1,), nfs.OK), (0o644, (1,), nfs.ACCES), (0o666, (2, 5, 0), nfs.PERM)],
                         ids=["server_time", "no_write_access", "client_time"])
def test_write_access_permits_setting_only_the_modify_time_to_the_server_time(gateway, tree, mode, modify_time,
                                                                              expected_status):
    """Linux sends this SETATTR for O_TRUNC of an empty file."""
    client = NfsClient(gateway)
    file = client.create_file(client.mount(tree), b"file")
    assert client.call(nfs.SETATTR, file, 1, mode, *nfs.NO_ATTRIBUTES)[0] == nfs.OK
    client.uid += 1
    assert client.call(nfs.SETATTR, file, *nfs.NO_ATTRIBUTES[:-1], *modify_time, 0)[0] == expected_status


def test_setattr_with_a_mismatched_guard_is_refused(gateway, tree):
    client = NfsClient(gateway)
    file = client.create_file(client.mount(tree), b"file")
    guard = (1, 0, 0)
    assert client.call(nfs.SETATTR, file, *nfs.NO_ATTRIBUTES, *guard)[0] == nfs.NOT_SYNC


@pytest.mark.root
def test_quota_beyond_the_free_space_of_the_nodes_is_not_reported_as_used(shared_cluster, gateway):
    quota, file_size = 1 << 50, 1 << 20
    name = create_tree(shared_cluster, size=quota)
    path = shared_cluster.mount(name, *RETRY_OPTIONS)
    (path / "file").write_bytes(os.urandom(file_size))
    client = NfsClient(gateway)
    total_bytes, free_bytes, available_bytes = struct.unpack_from(">3Q", client.call(nfs.FSSTAT, client.mount(name))[1],
                                                                  offset=4)
    for usage in ((total_bytes, total_bytes - free_bytes, available_bytes), shutil.disk_usage(path)):
        assert usage[0] == quota and file_size <= usage[1] < 2 * file_size and 0 < usage[2] < quota // 2


def test_altered_handles_are_rejected(shared_cluster, gateway, tree):
    client = NfsClient(gateway)
    root, other_root = client.mount(tree), client.mount(create_tree(shared_cluster))
    altered = [root[:index] + bytes([root[index] ^ 1]) + root[index + 1:] for index in range(len(root))]
    for handle in (*altered, other_root[:-16] + root[-16:], root[:-1], b""):
        assert client.call(nfs.GETATTR, handle)[0] == nfs.BADHANDLE
    client.create_file(root, b"file")
    assert client.call(nfs.RENAME, root, b"file", other_root, b"file")[0] == nfs.XDEV
    assert nfs.decode_opaque(client.call(nfs.LOOKUP, root, b"..")[1]) == root


def test_handles_of_a_deleted_tree_are_stale_after_its_name_is_reused(shared_cluster, gateway, tree):
    client = NfsClient(gateway)
    old_root = client.mount(tree)
    client.create_file(old_root, b"file")
    shared_cluster.run("volume", "delete", tree, "--force")
    shared_cluster.create_volume(tree, kind="file")
    assert client.call(nfs.LOOKUP, client.mount(tree), b"file")[0] == nfs.NOENT
    assert client.call(nfs.GETATTR, old_root)[0] == nfs.STALE


def test_export_rules_apply_to_every_call(shared_cluster, gateway, tree):
    clients = [NfsClient(gateway, 0, f"127.0.0.{index}") for index in (1, 2, 3)]
    root = clients[0].mount(tree)

    def get_uid_of_new_file(name):
        return int.from_bytes(clients[0].call(nfs.GETATTR, clients[0].create_file(root, name))[1][12:16], "big")

    assert shared_cluster.run_json("export", "show", tree)["rules"] == ["127.0.0.0/8,rw,root_squash",
                                                                        "::1/128,rw,root_squash"]
    assert get_uid_of_new_file(b"squashed") == 65534
    shared_cluster.run("export", "set", tree, "127.0.0.1,no_root_squash", "127.0.0.2,ro")
    move_owner(shared_cluster, tree)
    assert get_uid_of_new_file(b"root") == 0
    assert [client.call(nfs.GETATTR, root)[0] for client in clients] == [nfs.OK, nfs.OK, nfs.ACCES]
    assert clients[1].call(nfs.REMOVE, root, b"squashed")[0] == nfs.ROFS
    assert clients[2].try_mount(f"/{tree}")[0] == clients[2].try_mount("/absent")[0] == nfs.ACCES

    assert "10.0.0.0/33" in shared_cluster.run("export", "set", tree, "10.0.0.0/33", expected_status=2).stderr
    shared_cluster.run("export", "set", tree, "--none")
    assert clients[0].call(nfs.GETATTR, root)[0] == nfs.ACCES


def test_squashed_root_mounts_a_tree_whose_root_it_cannot_search(shared_cluster, gateway, tree):
    """`mount` runs as root, whoever owns the tree."""
    shared_cluster.run("export", "set", tree, "127.0.0.1,no_root_squash", "127.0.0.2")
    administrator = NfsClient(gateway, 0)
    root = administrator.mount(tree)
    assert administrator.call(nfs.MKDIR, root, b"directory", *nfs.NO_ATTRIBUTES)[0] == nfs.OK
    mode_and_owner = (1, 0o750, 1, 1001, 1, 1001, 0, 0, 0)
    assert administrator.call(nfs.SETATTR, root, *mode_and_owner, 0)[0] == nfs.OK

    squashed_root, user = (NfsClient(gateway, uid, "127.0.0.2") for uid in (0, 1001))
    assert squashed_root.mount(tree) == root
    assert [client.call(nfs.LOOKUP, root, b"directory")[0] for client in (squashed_root, user)] == [nfs.ACCES, nfs.OK]
    assert squashed_root.try_mount(f"/{tree}/directory")[0] == nfs.ACCES


def test_connection_without_a_call_is_closed(gateway):
    with socket.create_connection((gateway.host, gateway.port), 60) as connection:
        assert connection.recv(1) == b""


def test_malformed_calls_are_rejected(gateway, tree):
    client = NfsClient(gateway)
    file = client.create_file(client.mount(tree), b"file")
    for fields, options, expected_accept_status in (([0], {"program": 100021}, 1), ([0], {"version": 4}, 2),
                                                    ([22], {}, 3), ([nfs.LOOKUP, file], {}, 4),
                                                    ([nfs.WRITE, file, 0, 0, 100, 2, 100], {}, 4)):
        client.send_call(*fields, **options)
        assert client.receive_reply()[0] == expected_accept_status
    with socket.create_connection((gateway.host, gateway.port), 30) as connection:
        connection.sendall(b"\xff\xff\xff\xff")
        assert connection.recv(1) == b""
    assert client.call(nfs.GETATTR, file)[0] == nfs.OK
