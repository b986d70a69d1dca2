"""What NFSv3 and Linux's client make impossible (docs/reference/nfs.md)."""

import re

import pytest

from harness import nfs_client as nfs
from harness.files import create_tree
from harness.guest import HOST_ADDRESS, Guest
from known_bugs.expectations import expect_equal, parametrize_trigger

MOUNT_SCRIPT = """
options=vers=3,proto=tcp,port={port},mountport={port},mountproto=tcp,nolock,addr={host}
for path in /first /second; do
  mkdir $path
  mount -t nfs -o $options,noac,lookupcache=none,nosharecache {host}:/{name} $path
done
"""


def run_on_two_mounts(cluster, script):
    """The mounts /first and /second have separate caches. Returns what follows "result: " in the output."""
    name = create_tree(cluster)
    cluster.run("export", "set", name, "127.0.0.1,no_root_squash")
    gateway = cluster.start_gateway("nfs", "--retry-timeout", "60s")
    script = MOUNT_SCRIPT.format(port=gateway.port, host=HOST_ADDRESS, name=name) + script
    with Guest(cluster.root, script, modules=["nfsv3"], has_network=True) as guest:
        return re.search(r"result: (\w+)", guest.wait_for_success())[1]


@pytest.mark.large
@parametrize_trigger("Linux keeps the cached pages of a file that it has open for writing")
def test_read_sees_another_clients_write(cluster, has_trigger):
    expect_equal(run_on_two_mounts(cluster, f"""
        printf oldold > /second/file
        exec 3{"<>" if has_trigger else "<"}/first/file
        test "$(dd bs=3 count=1 <&3)" = old
        printf newnew | dd of=/second/file conv=notrunc,fsync
        sleep 1
        echo "result: $(dd bs=3 count=1 <&3 2>/dev/null)"
    """), "new")


@pytest.mark.large
@parametrize_trigger("Linux 6.1 omits the truncation after it has found the name absent")
def test_open_truncates_a_file_that_another_client_has_created(cluster, has_trigger):
    expect_equal(run_on_two_mounts(cluster, f"""
        {"test ! -e /first/file" if has_trigger else ""}
        printf previous_content > /second/file
        sleep 2
        printf new > /first/file
        echo "result: $(cat /second/file)"
    """), "new")


@parametrize_trigger("the call of a reverted client has the same bytes as a resend")
def test_write_of_a_reverted_client_takes_effect(cluster, has_trigger):
    def write_file(client, data, xid=None):
        assert client.call(nfs.WRITE, handle, 0, 0, len(data), nfs.FILE_SYNC, data, xid=xid)[0] == nfs.OK

    name = create_tree(cluster)
    gateway = cluster.start_gateway("nfs", "--retry-timeout", "30s")
    client, other_client = nfs.NfsClient(gateway), nfs.NfsClient(gateway, source_host="127.0.0.2")
    other_client.mount(name)
    handle = client.create_file(client.mount(name), b"file")
    saved_xid = client.next_xid
    write_file(client, b"own.")
    client.close()
    write_file(other_client, b"else")

    reverted_client = nfs.NfsClient(gateway)
    write_file(reverted_client, b"own.", saved_xid if has_trigger else None)
    status, result = reverted_client.call(nfs.READ, handle, 0, 0, 4)
    assert status == nfs.OK
    expect_equal(result[-4:], b"own.")
