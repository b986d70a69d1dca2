"""The Debian package, and a cluster set up as on real hosts."""

import os
import re
import shlex
import shutil
import socket
import subprocess
import sys

import pytest

from harness import REPOSITORY, reserve_port, wait_until
from harness.block_writer import BlockWriter
from harness.environment import accepts_connections
from harness.gateway import Server

# Runs in a private mount namespace, on overlays, so the machine's own package database and users stay unchanged.
INSTALL_SCRIPT = """
mount -t tmpfs tmpfs "$1"
for name in etc usr var; do
  mkdir "$1/$name" "$1/$name-work"
  mount -t overlay overlay -o "lowerdir=/$name,upperdir=$1/$name,workdir=$1/$name-work" "/$name"
done
mount -t tmpfs tmpfs /run
$3
dpkg --no-triggers --install "$2"
unset FHV_CLUSTER
/usr/bin/fhv cluster up 2>&1 | grep 'no cluster directory'
/usr/bin/fhv cluster init
runuser -u fhv -- /usr/bin/fhv cluster check
runuser -u fhv -- touch /var/lib/fhv/data
dpkg --no-triggers --install "$2"
dpkg --no-triggers --purge fhv
test ! -e /usr/bin/fhv -a -e /etc/fhv/cluster.toml -a -e /var/lib/fhv/data
"""


class HostNode(Server):
    """A node started by the ExecStart line of the package's systemd unit."""

    def __init__(self, cluster, package_root, name):
        unit = (package_root / "lib/systemd/system/fhv-node@.service").read_text()
        command = next(line for line in unit.splitlines() if line.startswith("ExecStart=/usr/bin/fhv "))
        command = command.replace("%i", name).replace("$NODE_OPTIONS", "").replace("/var/lib/fhv/", "/var/lib/")
        command = command.replace("/var/lib", str(cluster.root))
        super().__init__(cluster, name, shlex.split(command)[1:])
        self.name = name

    def is_ready(self):
        return self.name not in self.cluster.scan()["unreachable"]


def check_drain_on_hosts(create_cluster, package_file):
    """Adds a host, changes another's address and drains a third's rack under load, with no process running as root."""
    cluster = create_cluster(None, user="nobody" if os.geteuid() == 0 else None)
    package_root = cluster.root / "package"
    subprocess.run(["dpkg-deb", "--extract", package_file, package_root], check=True)
    cluster.binary = package_root / "usr/bin/fhv"

    def add_host(name):
        cluster.run("cluster", "add-node", name, "--address", f"127.0.0.1:{reserve_port()}", "--rack", f"rack-{name}")
        return HostNode(cluster, package_root, name).start()

    cluster.run("cluster", "init", "--orchestrator-address", f"127.0.0.1:{reserve_port()}")
    hosts = {name: add_host(name) for name in ("a", "b", "c")}
    assert os.stat(f"/proc/{hosts['a'].process.pid}").st_uid != 0
    with (cluster.log_directory / "orchestrator.log").open("w") as log:
        cluster.spawn("orchestrator", "run", stdout=log, stderr=log)
    cluster.create_volume("disk", owner="a", mirror="b")
    with BlockWriter(cluster.start_gateway("nbd", "--retry-timeout", "60s"), "disk") as writer:
        add_host("d")
        assert hosts["b"].stop() == 0
        cluster.run("cluster", "update-node", "b", "--address", f"127.0.0.1:{reserve_port()}")
        hosts["b"].start()
        writer.wait_for_progress()
        assert "'disk'" in cluster.run("cluster", "remove-node", "a", expected_status=3).stderr
        cluster.run("drain", "--rack", "rack-a")
        assert hosts["a"].stop() == 0
        shutil.rmtree(cluster.root / "a")
        cluster.run("cluster", "remove-node", "a")
        wait_until(lambda: cluster.scan()["unreachable"] == [])
        volume = cluster.wait_until_healthy("disk")
        assert {volume["owner"], volume["mirror"], volume["witness"]} == {"b", "c", "d"}
    cluster.run("verify")


@pytest.mark.parametrize("words", ["node run --name a --data-directory data", "orchestrator run --listen",
                                   "gateway nbd --listen", "gateway nfs --listen", "gateway s3 --listen"])
def test_server_notifies_systemd_once_it_accepts_connections(create_cluster, words):
    cluster = create_cluster(None)
    port = reserve_port()
    cluster.run("cluster", "init")
    is_node = words.startswith("node")
    cluster.run("cluster", "add-node", "a", "--address", f"127.0.0.1:{port if is_node else reserve_port()}", "--rack=r")
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        manager.bind(str(cluster.root / "notify"))
        manager.settimeout(60)
        cluster.spawn(*words.split(), *([] if is_node else [f"127.0.0.1:{port}"]), cwd=cluster.root,
                      env={**cluster.environment, "NOTIFY_SOCKET": manager.getsockname()})
        assert manager.recv(100) == b"READY=1"
    assert accepts_connections("127.0.0.1", port)


def test_unpacked_package_drains_a_rack(create_cluster, package_file):
    check_drain_on_hosts(create_cluster, package_file)


@pytest.mark.root
@pytest.mark.parametrize("setup_command", ["true", "groupadd --system fhv"], ids=["new host", "existing group"])
def test_package_installs_upgrades_and_keeps_data_on_purge(package_file, tmp_path, setup_command):
    subprocess.run(["unshare", "--mount", "sh", "-euxc", INSTALL_SCRIPT, "install", tmp_path, package_file,
                    setup_command], check=True)


def test_package_has_documentation_and_completion(package_file):
    listing = subprocess.check_output(["dpkg-deb", "--contents", package_file], text=True)
    for path in ("man/man1/fhv.1.gz", "bash-completion/completions/fhv", "doc/fhv/docs/runbooks/install.md",
                 "doc/fhv/copyright"):
        assert f"./usr/share/{path}\n" in listing


def test_package_has_a_notice_for_every_linked_library(package_file, tmp_path):
    def search_sources(pattern):
        text = subprocess.check_output(["git", "grep", "-h", "", "src", "cmake"], cwd=REPOSITORY, text=True)
        return set(re.findall(pattern, text))

    paths = [f"/usr/include/{name}" for name in search_sources(r"#include <(.*)>")]
    paths = [path for path in paths if os.path.isfile(path)]
    paths += [f"/usr/lib/*-linux-gnu/{name}" for name in search_sources(r"\blib\w+\.a\b")]
    owners = subprocess.check_output(["dpkg-query", "--search", *paths], text=True)
    packages = set(re.findall(r"^([^:]+)-dev:", owners, re.MULTILINE)) - {"libc6", "linux-libc"}
    assert {"libfuse3", "libcli11"} <= packages
    subprocess.run(["dpkg-deb", "--extract", package_file, tmp_path], check=True)
    notices = (tmp_path / "usr/share/doc/fhv/copyright").read_text()
    for package in packages:
        assert f"notice {package}.gz" in notices
        assert (tmp_path / f"usr/share/doc/fhv/libraries/{package}.gz").exists()


def test_inventory_edits_refuse_bad_input_and_change_nothing(create_cluster):
    cluster = create_cluster(None)
    address = f"127.0.0.1:{reserve_port()}"
    cluster.run("cluster", "init")
    cluster.run("cluster", "add-node", "a", "--address", address, "--rack", "r")
    inventory = (cluster.directory / "cluster.toml").read_text()
    for words, expected_status, expected_text in [
        ("init", 1, "already exists"),
        ("up --nodes 3", 1, "did not create"),
        ("add-node a --address 127.0.0.1:1 --rack r", 2, "'a' is already"),
        (f"add-node b --address {address} --rack r", 2, address),
        ("add-node b --address no-port --rack r", 2, "no-port"),
        ("add-node b --address 0.0.0.0:7400 --rack r", 2, "wildcard"),
        ("add-node b --address 127.0.0.1:1 --rack R", 2, "'r' and 'R' differ only in letter case"),
        ("update-node a", 2, "--address"),
        ("update-node b --rack r", 2, "'b'"),
        ("remove-node b", 2, "'b'"),
    ]:
        assert expected_text in cluster.run("cluster", *words.split(), expected_status=expected_status).stderr
    assert (cluster.directory / "cluster.toml").read_text() == inventory


def test_node_is_removed_only_if_no_volume_can_depend_on_it(cluster):
    cluster.run("node", "cordon", "n3")
    cluster.create_volume("disk", owner="n0", mirror="n1")
    workstation = cluster.root / "workstation"
    shutil.copytree(cluster.directory, workstation, ignore=shutil.ignore_patterns("data", "local.json"))

    def remove_node(*arguments, expected_status):
        shutil.copy(cluster.directory / "cluster.toml", workstation)
        cluster.run("cluster", "remove-node", *arguments, "--cluster", workstation, expected_status=expected_status)
        assert (f'"{arguments[0]}"' in (workstation / "cluster.toml").read_text()) == (expected_status != 0)

    remove_node("n1", "--force", expected_status=0)
    assert "1 not in this cluster.toml: n1" in cluster.run("status", "--cluster", workstation).stdout
    cluster.kill("n2")
    for name, expected_status in (("n0", 3), ("n1", 3), ("n2", 3), ("n3", 0)):
        remove_node(name, expected_status=expected_status)
    cluster.run("node", "retire", "n2")
    remove_node("n2", expected_status=0)
    cluster.kill("n0")
    cluster.kill("n1")
    remove_node("n0", expected_status=1)
    remove_node("n0", "--force", expected_status=0)


@pytest.mark.large
def test_package_passes_lintian(package_file):
    subprocess.run(["lintian", "--fail-on", "error,warning", package_file], check=True)


@pytest.mark.large
def test_package_built_from_a_git_url_drains_a_rack(create_cluster, tmp_path):
    checkout = tmp_path / "checkout"
    subprocess.run(["git", "clone", REPOSITORY.as_uri(), checkout], check=True)
    subprocess.run(["make", "-C", checkout, "package"], check=True, stdout=sys.stderr)
    package_file = shutil.move(next(checkout.glob("dist/*.deb")), tmp_path)
    shutil.rmtree(checkout)
    check_drain_on_hosts(create_cluster, package_file)
