"""Debian's NFS tools find the gateway without options. They run in a guest, which has its own port 111."""

import pytest

from harness import wait_until
from harness.client_host import ClientHost
from harness.guest import fetch_package

pytestmark = pytest.mark.root


def test_mount_and_showmount_need_no_ports(cluster):
    for name, rule in [("shared", "127.0.0.0/8,no_root_squash"), ("hidden", "10.9.0.0/16"), ("second", "127.0.0.1,ro")]:
        cluster.create_volume(name, kind="file")
        cluster.run("export", "set", name, rule, *(["::1"] if name == "second" else []))
    cluster.create_volume("disk", size="1M")
    # Installing these packages would start rpcbind on this machine.
    tools = fetch_package("nfs-common") / "sbin"
    programs = [tools / "mount.nfs", tools / "showmount", fetch_package("rpcbind") / "usr/sbin/rpcinfo"]

    def list_exports(address="127.0.0.1"):
        return [line.split() for line in host.run(f"showmount --no-headers --exports {address}").splitlines()]

    def start_gateway(name, arguments):
        host.run(f"fhv gateway nfs {arguments} >/run/{name}.log 2>&1 & "
                 f"until grep -q 'Serving\\|fhv:' /run/{name}.log; do sleep 0.1; done")
        return host.run(f"cat /run/{name}.log")

    with ClientHost(cluster, programs=programs) as host:
        start_gateway("first", "--listen 127.0.0.1:2049")
        assert list_exports() == [["/second", "127.0.0.1/32"], ["/shared", "127.0.0.0/8"]]
        assert [line.split()[:4] for line in host.run("rpcinfo -p 127.0.0.1").splitlines()[1:]] == [
            [program, "3", "tcp", "2049"] for program in ("100003", "100005")]
        host.run("mount.nfs 127.0.0.1:/shared /mnt -o nolock; echo content > /mnt/file")
        assert host.run("nfs-cat nfs://127.0.0.1/shared/file") == "content"
        assert "denied" in host.run("mkdir /run/hidden; mount.nfs 127.0.0.1:/hidden /run/hidden -o nolock", 32)
        cluster.run("export", "set", "second", "--none")
        wait_until(lambda: list_exports() == [["/shared", "127.0.0.0/8"]], "the list to be loaded again", 300)

        cluster.run("export", "set", "second", "::1")
        start_gateway("second", "--listen [::1]:3000 --portmapper [::1]:111")
        assert list_exports("::1") == [["/second", "::1/128"]]
        host.run("mkdir /run/second; mount.nfs [::1]:/second /run/second -o nolock; ls /run/second")
        output = start_gateway("third", "--listen [::1]:2049")
        assert "no portmapper" in output and "Serving" in output
