"""Plumbing for the scripts of this directory: namespaces, clusters and exit statuses. Run them as root, from a
checkout."""

import contextlib
import ctypes
import io
import os
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

sys.dont_write_bytecode = True
sys.path[:0] = ["tests", "integrations/csi"]
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"

IS_CONTROL = "--control" in sys.argv
NAMESPACE_VARIABLE = "FHV_SCRIPT_IN_NAMESPACE"
RETRY_OPTIONS = ("--retry-timeout", "30s")
KIB, MIB = 1 << 10, 1 << 20
BUG_STATUS = 10
START_TIME = time.monotonic()
clusters = []


def run_script(check_promise, needs_guest=False, tmpfs_size="3G"):
    """`check_promise` returns (whether the promise holds, the last line). It runs in private namespaces, on a tmpfs."""
    try:
        if NAMESPACE_VARIABLE not in os.environ:
            if needs_guest:
                from harness import guest

                guest.fetch_kernel()
            with tempfile.TemporaryDirectory(prefix="fhv-") as directory:
                command = [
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
                ]
                status = subprocess.run(command, env={**os.environ, NAMESPACE_VARIABLE: directory}).returncode
            os._exit({0: 0, BUG_STATUS: 1}.get(status, 2))
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", f"size={tmpfs_size}", "tmpfs", os.environ[NAMESPACE_VARIABLE]], check=True
        )
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/run"], check=True)
        tempfile.tempdir = os.environ[NAMESPACE_VARIABLE]
        try:
            has_held, summary = check_promise()
        finally:
            if log_directory := os.environ.get("FHV_KEEP_LOGS"):
                for index, cluster in enumerate(clusters):
                    subprocess.run(["cp", "-rT", cluster.log_directory, f"{log_directory}-{index}"])
    except BaseException:
        traceback.print_exc()
        print("harness error", flush=True)
        os._exit(2)
    print(("HOLDS: " if has_held else "BUG: ") + summary, flush=True)
    os._exit(0 if has_held else BUG_STATUS)  # The end of the PID namespace ends every process.


def log_step(*words):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *words, flush=True)


def start_cluster(node_count=3, **options):
    from harness import Cluster

    clusters.append(cluster := Cluster())
    cluster.start_all(node_count, **options)
    return cluster


def connect_disk(gateway, name):
    import nbd

    handle = nbd.NBD()
    handle.connect_uri(f"nbd://{gateway.address}/{name}")
    return handle


def write_disk(gateway, name, data, offset=0):
    handle = connect_disk(gateway, name)
    for position in range(0, len(data), MIB):
        handle.pwrite(data[position : position + MIB], offset + position)
    handle.shutdown()


def try_read_disk(gateway, name, length, offset=0):
    """Returns the bytes, or the text of the error."""
    import nbd

    try:
        handle = connect_disk(gateway, name)
        data = b"".join(
            handle.pread(min(MIB, length - position), offset + position) for position in range(0, length, MIB)
        )
        handle.shutdown()
        return data
    except nbd.Error as error:
        return str(error)


def describe_volume(cluster, name):
    volume = cluster.get_volume(name)
    return volume and {
        key: volume[key] for key in ("generation", "state", "owner", "mirror", "witness", "complete_copies")
    }


def wait_for_redundancy(cluster, timeout=90):
    from harness import wait_until

    wait_until(lambda: cluster.run_json("status")["at_risk_count"] == 0, "no volume at risk", timeout, interval=0.2)


def describe_result(result):
    return f"exit status {result.returncode}: {(result.stdout + result.stderr).strip()[-300:]!r}"


@contextlib.contextmanager
def start_client_host(cluster, **options):
    """A guest prints its console when it is closed, which this hides unless there is an exception."""
    from harness.client_host import ClientHost

    host = ClientHost(cluster, **options)
    try:
        yield host
    finally:
        with contextlib.redirect_stdout(sys.stdout if sys.exc_info()[0] else io.StringIO()):
            host.__exit__(None, None, None)


@contextlib.contextmanager
def start_partitionable_host(cluster):
    """Yields a guest and a context manager that drops the replies to its connections, and its new connections."""
    from harness.network_namespace import drop_matching_packets

    group_id = 54321  # Identifies the sockets of the guest's QEMU.

    def drop_replies():
        sockets = subprocess.check_output(["ss", "-Htnp", "state", "established"], text=True).splitlines()
        ports = [[address.rpartition(":")[2] for address in line.split()[2:4]] for line in sockets if '"qemu' in line]
        assert ports, sockets
        return drop_matching_packets(
            "output",
            f"meta skgid {group_id} tcp flags syn",
            *(f"tcp dport {local} tcp sport {remote}" for local, remote in ports),
        )

    with contextlib.ExitStack() as stack:
        os.setegid(group_id)
        host = stack.enter_context(start_client_host(cluster))
        os.setegid(0)
        yield host, drop_replies


def check_resent_write(retry_timeout, interrupt_write):
    """A mapped device writes A once. While its reply is held back, another client reads A, writes B and reads B.
    `interrupt_write(host)` then runs, and the reply is released. A later read of A means that A took effect twice."""
    from harness import wait_until

    cluster = start_cluster()
    cluster.create_volume("disk", size="16M")
    other = connect_disk(cluster.start_gateway("nbd", *RETRY_OPTIONS), "disk")
    with start_partitionable_host(cluster) as (host, drop_replies):
        device = host.run(f"fhv map disk --retry-timeout {retry_timeout}")
        write_command = f"dd if=/tmp/block of={device} bs=4k count=1 oflag=direct status=none"
        host.run(
            f"head -c 4096 /dev/zero | tr '\\0' A >/tmp/block; {write_command} seek=100; pidof fhv >/tmp/pids;"
            "fhv device list --json | grep -o 'server_pid[^0-9]*[0-9]*' | grep -o '[0-9]*$' >/tmp/server_pid"
        )
        host.run(
            f"mkfifo /tmp/start; (set +e; read line </tmp/start; {write_command}; echo $? >/tmp/status) >/dev/null"
            " 2>&1 &"
        )
        host.run(f"{write_command} seek=101")
        with drop_replies():
            start_time = time.monotonic()
            host.run("echo >/tmp/start")
            wait_until(lambda: other.pread(4096, 0) == b"A" * 4096, "the first effect of the write", 20)
            other.pwrite(b"B" * 4096, 0)
            assert other.pread(4096, 0) == b"B" * 4096
            log_step("the other client has read A, written B and read B")
            interrupt_write(host, start_time)
        status = host.run("until [ -s /tmp/status ]; do sleep 0.2; done; cat /tmp/status", timeout=90)
        log_step(host.run("cat /run/fhv-map/*.log | tail -4", expected_status=None))
        content = bytes(other.pread(4096, 0))
    return (
        content == b"B" * 4096,
        (
            "expected B after the history write(A) read(A) write(B) read(B); "
            f"read {content[:1].decode()}, and the write of A exited with {status}"
        ),
    )


def start_csi_controller(cluster, name, frozen_subcommand=None):
    """Returns call(method, **fields), which returns a future. With `frozen_subcommand`, the driver's first
    `fhv attachment SUBCOMMAND` stops with SIGSTOP before it starts, and writes its process id to NAME.pid."""
    import grpc
    from fhv_csi.protocol import MESSAGE_CLASSES, PACKAGE
    from harness import REPOSITORY

    program, pid_file, socket_path = (cluster.root / f"{name}.{suffix}" for suffix in ("sh", "pid", "sock"))
    program.write_text(
        f"""#!/bin/sh
case "$*" in *"attachment {frozen_subcommand}"*) [ -e {pid_file} ] || {{ echo $$ >{pid_file}; kill -STOP $$; }};; esac
exec {cluster.binary} "$@"
"""
    )
    program.chmod(0o755)
    process = subprocess.Popen(
        [REPOSITORY / "integrations/csi/fhv-csi", "--socket", socket_path, "--binary", program, "--node-name", name],
        env={**cluster.environment, "PYTHONDONTWRITEBYTECODE": "1"},
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
    )
    assert process.stdout.readline().startswith(b"Serving CSI")
    channel = grpc.insecure_channel(f"unix:{socket_path}", [("grpc.enable_http_proxy", 0)])

    def call_method(method, **fields):
        request_class = MESSAGE_CLASSES[f"{method}Request"]
        stub = channel.unary_unary(
            f"/{PACKAGE}.Controller/{method}",
            request_class.SerializeToString,
            MESSAGE_CLASSES[f"{method}Response"].FromString,
        )
        return stub.future(request_class(**fields), timeout=120, wait_for_ready=True)

    return call_method


def check_late_csi_call(is_publication):
    """One controller freezes in a call for host a. Another publishes the disk to host b. The first then resumes."""
    import signal
    import nbd
    from fhv_csi.controller import NODE_ID_PREFIX
    from harness import wait_until

    cluster = start_cluster()
    cluster.create_volume("disk", size="16M")
    first = start_csi_controller(cluster, "first", None if IS_CONTROL else "take" if is_publication else "release")
    second = start_csi_controller(cluster, "second")

    def publish_disk(controller, host):
        return controller(
            "ControllerPublishVolume",
            volume_id="disk",
            node_id=NODE_ID_PREFIX + host,
            volume_capability={"block": {}, "access_mode": {"mode": 1}},
        )

    def unpublish_disk(controller, host):
        return controller("ControllerUnpublishVolume", volume_id="disk", node_id=NODE_ID_PREFIX + host)

    if not is_publication:
        publish_disk(second, "a").result()
    late_call = (publish_disk if is_publication else unpublish_disk)(first, "a")
    pid_file = cluster.root / "first.pid"
    wait_until(lambda: late_call.done() or (pid_file.exists() and pid_file.read_text()), "the first call")
    unpublish_disk(second, "a").result()
    holder = publish_disk(second, "b").result().publish_context[0].value
    disk = connect_disk(cluster.start_gateway("nbd", *RETRY_OPTIONS, "--exclusive", holder), "disk")
    disk.pwrite(b"1" * 4096, 0)
    if not late_call.done():
        os.kill(int(pid_file.read_text()), signal.SIGCONT)
    log_step("the first controller's call ended with", late_call.code())
    try:
        disk.pwrite(b"2" * 4096, 0)
    except nbd.Error as error:
        holder = cluster.run_json("attachment", "show", "disk")["holder"]
        return (
            False,
            (
                f"expected host b, to which the disk is published, to write; saw {error.errno}, and the holder is"
                f" {holder!r}"
            ),
        )
    return True, "expected host b, to which the disk is published, to write, and it did"


def compute_xxh3(data):
    function = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    function.restype, function.argtypes = ctypes.c_uint64, [ctypes.c_char_p, ctypes.c_size_t]
    return function(data, len(data))


FRAME_SIZE, HASHED_SIZE = 1024, 1019
EXTENT_SIZE, EXTENT_COUNT = 256 * KIB, 64


def find_pattern(content, pattern):
    """A frame's trailer can interrupt one half of the pattern."""
    return max(content.find(pattern[:8]), content.find(pattern[8:]))


def change_stored_bytes(cluster, node, patterns):
    """Changes one byte of each pattern, and adjusts the frame's checksum unless --plain-damage is given."""
    changed_count = 0
    for path in Path(cluster.get_process(node)["data_directory"], "segments").iterdir():
        content = path.read_bytes()
        with path.open("r+b", 0) as segment:
            for position in (position for pattern in patterns if (position := find_pattern(content, pattern)) >= 0):
                start = position // FRAME_SIZE * FRAME_SIZE
                old_frame = content[start : start + FRAME_SIZE]
                frame = bytearray(old_frame)
                frame[position - start] ^= 1
                if "--plain-damage" not in sys.argv:
                    difference = compute_xxh3(old_frame[:HASHED_SIZE]) ^ compute_xxh3(bytes(frame[:HASHED_SIZE]))
                    checksum = int.from_bytes(frame[HASHED_SIZE:], "little") ^ difference % (1 << 40)
                    frame[HASHED_SIZE:] = checksum.to_bytes(5, "little")
                os.pwrite(segment.fileno(), frame, start)
                changed_count += 1
    return changed_count


def check_altered_source(altered_extent_count, overwrites_partly):
    """Changes a byte in some extents of the owner's copy, and moves that copy."""
    cluster = start_cluster(5)
    cluster.create_volume("disk", size=EXTENT_SIZE * EXTENT_COUNT, owner="n0", mirror="n1")
    gateway = cluster.start_gateway("nbd", *RETRY_OPTIONS)
    content = bytearray(os.urandom(EXTENT_SIZE * EXTENT_COUNT))
    write_disk(gateway, "disk", bytes(content))
    starts = range(0, len(content), EXTENT_SIZE)
    if overwrites_partly:
        disk = connect_disk(gateway, "disk")
        for start in starts:
            content[start : start + 4096] = os.urandom(4096)
            disk.pwrite(bytes(content[start : start + 4096]), start)
        disk.shutdown()
    patterns = [bytes(content[start + 99999 : start + 100015]) for start in starts[:altered_extent_count]]
    changed_count = change_stored_bytes(cluster, "n0", patterns)
    assert changed_count > altered_extent_count // 2, changed_count
    log_step(cluster.wait_until_healthy("disk")["owner"], "owns the disk;", changed_count, "bytes are changed on n0")
    destination = min({"n2", "n3", "n4"} - {cluster.get_volume("disk")["witness"]})
    result = cluster.run("move", "disk", "--from", "n0", "--to", destination, expected_status=None, timeout=100)
    log_step(describe_result(result), describe_volume(cluster, "disk"))
    if result.returncode != 0:
        return True, f"expected no wrong byte on a new copy, and the move ended with {describe_result(result)}"
    cluster.wait_until_healthy("disk")
    data = try_read_disk(gateway, "disk", len(content))
    assert isinstance(data, bytes), data
    wrong_count = sum(data[start : start + EXTENT_SIZE] != content[start : start + EXTENT_SIZE] for start in starts)
    verification = cluster.run("verify", "disk", expected_status=None)
    return (
        wrong_count == 0,
        (
            f"expected no wrong byte on the new copy; {wrong_count} of {changed_count} changed extents "
            f"read wrong after the move exited 0, and `verify` exits {verification.returncode}"
        ),
    )
