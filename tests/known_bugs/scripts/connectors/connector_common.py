"""Shared plumbing of the scripts in this directory. Run them as root, from a checkout."""

import contextlib
import io
import json
import os
import re
import socket
import subprocess
import sys
import traceback
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, "tests")
sys.path.insert(0, "integrations/csi")

from harness import Cluster, REPOSITORY, client_host, guest, wait_until  # noqa: E402

IS_CONTROL = "--control" in sys.argv
NAMESPACE_VARIABLE = "FHV_SCRIPT_IN_NAMESPACE"
CSI_DRIVER = REPOSITORY / "integrations/csi/fhv-csi"
MIB = 1 << 20


def fetch_recent_kernel():
    """Returns the directory of Debian 12's Linux 6.12, with uncompressed modules."""

    def resolve_name(name):
        return re.search(r"linux-image-6\.12\.\S+", subprocess.check_output(["apt-cache", "depends", name], text=True))[
            0
        ]

    directory = guest.fetch_package("linux-image-6.12-cloud-amd64", resolve_name)
    subprocess.run(["find", directory, "-name", "*.ko.xz", "-exec", "xz", "--decompress", "{}", "+"], check=True)
    return directory


def use_recent_kernel():
    guest.fetch_kernel = fetch_recent_kernel


def run_script(check_promise, downloads=(guest.fetch_kernel,)):
    """`check_promise` returns (whether the promise holds, the last line). `downloads` run while there is a network."""
    try:
        if NAMESPACE_VARIABLE not in os.environ:
            for download in downloads:
                download()
            os.environ[NAMESPACE_VARIABLE] = "1"
            os.execvp(
                "unshare",
                [
                    "unshare",
                    "--net",
                    "--mount",
                    "--pid",
                    "--fork",
                    "--kill-child",
                    "--mount-proc",
                    "sh",
                    "-c",
                    '"$@"; exit $?',
                    "sh",
                    sys.executable,
                    "-u",
                    *sys.argv,
                ],
            )
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        has_held, summary = check_promise()
    except BaseException:
        traceback.print_exc()
        print("harness error", flush=True)
        os._exit(2)
    print(("HOLDS: " if has_held else "BUG: ") + summary, flush=True)
    os._exit(0 if has_held else 1)


@contextlib.contextmanager
def start_cluster(node_count=3):
    cluster = Cluster()
    try:
        cluster.start_all(node_count)
        yield cluster
    finally:
        cluster.close()


@contextlib.contextmanager
def close_quietly(machine):
    """A guest prints its console when it is closed."""
    try:
        yield machine
    finally:
        with contextlib.redirect_stdout(sys.stdout if sys.exc_info()[0] else io.StringIO()):
            machine.__exit__(None, None, None)


def start_client_host(cluster, cpu_count=1, **options):
    original = guest.format_shared_memory_arguments
    client_host.format_shared_memory_arguments = lambda size: [*original(size), "-smp", str(cpu_count)]
    return close_quietly(client_host.ClientHost(cluster, **options))


class Monitor:
    """A QMP connection."""

    def __init__(self, path):
        wait_until(Path(path).exists, "the QMP socket")
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.settimeout(120)
        self.socket.connect(str(path))
        self.lines = self.socket.makefile()
        self.lines.readline()
        self.execute("qmp_capabilities")

    def execute(self, command, **arguments):
        self.socket.sendall(json.dumps({"execute": command, "arguments": arguments}).encode())
        while "event" in (reply := json.loads(self.lines.readline())):
            pass
        assert "return" in reply, reply
        return reply["return"]


def read_disk(cluster, name, offset, length):
    """Reads through an NBD gateway of its own."""
    import nbd

    gateway = cluster.start_gateway("nbd", "--read-only", "--retry-timeout", "30s")
    handle = nbd.NBD()
    handle.connect_uri(f"nbd://{gateway.address}/{name}")
    data = bytes(handle.pread(length, offset))
    handle.shutdown()
    gateway.stop()
    return data


class CsiClient:
    def __init__(self, target):
        import grpc

        self.channel = grpc.insecure_channel(
            target, [("grpc.enable_http_proxy", 0), ("grpc.max_reconnect_backoff_ms", 500)]
        )

    def create_stub(self, method):
        from fhv_csi.protocol import MESSAGE_CLASSES, METHODS, PACKAGE

        [service] = [service for service, methods in METHODS.items() if method in methods]
        request_class = MESSAGE_CLASSES[f"{method}Request"]
        return request_class, self.channel.unary_unary(
            f"/{PACKAGE}.{service}/{method}",
            request_class.SerializeToString,
            MESSAGE_CLASSES[f"{method}Response"].FromString,
        )

    def call(self, method, timeout=150, **fields):
        request_class, stub = self.create_stub(method)
        return stub(request_class(**fields), timeout=timeout, wait_for_ready=True)

    def start_call(self, method, timeout=150, **fields):
        request_class, stub = self.create_stub(method)
        return stub.future(request_class(**fields), timeout=timeout, wait_for_ready=True)

    def try_call(self, method, **fields):
        """Returns "OK", or the status and its message."""
        import grpc

        try:
            self.call(method, **fields)
            return "OK"
        except grpc.RpcError as error:
            return f"{error.code().name}: {error.details()}"


def start_csi_driver(cluster, name="controller"):
    """The driver on this machine."""
    socket_path = cluster.root / f"{name}.sock"
    with (cluster.root / f"{name}.log").open("ab") as log:
        process = subprocess.Popen(
            [CSI_DRIVER, "--socket", socket_path, "--binary", cluster.binary, "--node-name", name],
            env={**cluster.environment, "PYTHONDONTWRITEBYTECODE": "1"},
            stdout=subprocess.PIPE,
            stderr=log,
        )
    assert process.stdout.readline().startswith(b"Serving CSI")
    client = CsiClient(f"unix:{socket_path}")
    client.process = process
    return client


@contextlib.contextmanager
def start_csi_host(cluster, name):
    """A guest that runs the driver, which `host.csi` calls."""
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    with start_client_host(cluster, forwarded_ports=[port]) as host:
        host.run(
            f"{CSI_DRIVER} --socket /run/csi.sock --node-name {name} >/run/csi.log 2>&1 &"
            f"socat TCP-LISTEN:{port},fork,reuseaddr UNIX-CONNECT:/run/csi.sock >/dev/null 2>&1 &"
            "until grep -q Serving /run/csi.log; do sleep 0.2; done"
        )
        host.csi = CsiClient(f"127.0.0.1:{port}")
        yield host


def call_proxmox_plugin(host, method, arguments):
    """`arguments` is Perl, in which $scfg is the storage's configuration. Returns "OK", or the exception's text."""
    output = host.run(
        f"""perl -I {REPOSITORY}/integrations/proxmox -I {REPOSITORY}/tests/integration/proxmox -MFhvPlugin -e '
        my $scfg = {{"fhv-prefix" => "pve", "fhv-cluster" => "{client_host.CLUSTER_DIRECTORY}"}};
        print eval {{ PVE::Storage::Custom::FhvPlugin->{method}({arguments}); "OK" }} // $@'"""
    )
    return output
