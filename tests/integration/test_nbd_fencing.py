"""What NBD clients see of refusals, gateway restarts and competing writers."""

import concurrent.futures
import signal
import subprocess
import time

import nbd
import pytest

from harness import reserve_port, wait_until
from harness.environment import read_metric_sum, read_process_state
from harness.gateway import UnixGateway
from harness.nbd_client import connect_export, get_export_uri

NAME = "disk"


@pytest.fixture(autouse=True)
def create_disk(cluster):
    cluster.create_volume(NAME, owner="n0", mirror="n1")


def send_verb(cluster, verb):
    volume = cluster.get_volume(NAME)
    cluster.run("verb", verb, NAME, "--node", volume["owner"], "--generation", volume["generation"])


def start_metered_gateway(cluster, *arguments):
    """Returns the gateway and a function that adds up the series of one of its metrics."""
    address = f"127.0.0.1:{reserve_port()}"
    gateway = cluster.start_gateway("nbd", "--metrics-listen", address, *arguments)
    return gateway, lambda metric_name: read_metric_sum(address, metric_name)


def start_qemu_io(gateway):
    server = (f"server.type=unix,server.path={gateway.path}" if isinstance(gateway, UnixGateway)
              else f"server.type=inet,server.host={gateway.host},server.port={gateway.port}")
    options = f"driver=nbd,{server},export={NAME},reconnect-delay=120"
    return subprocess.Popen(["qemu-io", "--image-opts", options], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                            stderr=subprocess.STDOUT, text=True, bufsize=1)


def expect_errno(expected_errno, function, *arguments):
    with pytest.raises(nbd.Error) as failure:
        function(*arguments)
    assert failure.value.errno == expected_errno


@pytest.mark.parametrize("retry_timeout", ["0", "300ms"])
def test_refusal_closes_the_connection_and_handshakes_fail_until_attached(cluster, retry_timeout):
    gateway = cluster.start_gateway("nbd", "--retry-timeout", retry_timeout)
    writer, reader = connect_export(gateway, NAME), connect_export(gateway, NAME)
    writer.pwrite(b"saved", 0)
    send_verb(cluster, "detach")

    for handle, send_request in [(writer, lambda: writer.pwrite(b"wrong", 0)), (reader, lambda: reader.pread(5, 0))]:
        with pytest.raises(nbd.Error):
            send_request()
        assert handle.aio_is_closed() or handle.aio_is_dead(), "expected no error reply"
    expect_errno("ESHUTDOWN", connect_export, gateway, NAME)

    send_verb(cluster, "attach")
    assert connect_export(gateway, NAME).pread(5, 0) == b"saved"


@pytest.mark.parametrize("export_name", [NAME, f"{NAME}@s"])
def test_handshake_does_not_wait_for_a_detached_volume_without_a_retry_timeout(cluster, export_name):
    cluster.run("snapshot", "create", f"{NAME}@s")
    gateway = cluster.start_gateway("nbd")
    send_verb(cluster, "detach")

    def measure_refusal_seconds():
        start_time = time.monotonic()
        expect_errno("ESHUTDOWN", connect_export, gateway, export_name)
        return time.monotonic() - start_time

    # A waiting handshake takes at least 1 s in every attempt, and a loaded machine delays only some.
    wait_until(lambda: measure_refusal_seconds() < 0.9, "a refusal within 0.9 s")


def test_retry_timeout_hides_a_detach_and_counts_the_refusals(cluster):
    gateway, read_metric = start_metered_gateway(cluster, "--retry-timeout", "60s")
    handle = connect_export(gateway, NAME)
    handle.pwrite(b"first", 0)
    send_verb(cluster, "detach")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        write = executor.submit(handle.pwrite, b"later", 0)
        wait_until(lambda: read_metric("fhv_client_refusals_total") >= 1, "the refusal")
        time.sleep(1.5)  # Several of the gateway's polls answer that the volume is detached.
        assert not write.done()
        assert read_metric("fhv_client_retries_total") == 0
        send_verb(cluster, "attach")
        write.result()
    assert handle.pread(5, 0) == b"later"
    assert read_metric("fhv_client_retries_total") >= 1


@pytest.mark.parametrize("detach_seconds",
                         [0.1, 2, *(pytest.param(value, marks=pytest.mark.large) for value in (10, 40))])
def test_qemu_resends_after_a_refusal(cluster, detach_seconds):
    gateway, read_metric = start_metered_gateway(cluster)
    with start_qemu_io(gateway) as qemu_io:
        qemu_io.stdin.write("write -P 1 0 4k\n")
        assert "wrote 4096/4096" in qemu_io.stdout.readline()
        send_verb(cluster, "detach")
        qemu_io.stdin.write("write -P 2 4k 4k\n")
        wait_until(lambda: read_metric("fhv_nbd_failed_requests_total") == 1, "the refusal")
        time.sleep(detach_seconds)
        send_verb(cluster, "attach")
        output = qemu_io.communicate(timeout=120)[0]
    assert "wrote 4096/4096 bytes at offset 4096" in output
    assert read_metric("fhv_nbd_failed_requests_total") == 1, "the connection must be closed only once"
    assert connect_export(gateway, NAME).pread(8192, 0) == b"\1" * 4096 + b"\2" * 4096


def test_unflushed_writes_survive_a_gateway_restart_and_the_loss_of_the_owner(cluster):
    gateway = cluster.start_gateway("nbd", "--retry-timeout", "60s")
    with start_qemu_io(gateway) as qemu_io:
        qemu_io.stdin.write("write -P 7 0 1M\n")
        assert "wrote 1048576/1048576" in qemu_io.stdout.readline()
        gateway.kill()
        cluster.kill("n0")
        gateway.start()
        output = qemu_io.communicate("flush\nread -P 7 0 1M\n", timeout=120)[0]
    assert "read 1048576/1048576" in output and "fail" not in output


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_open_connection_follows_a_failover(cluster, fault):
    handle = connect_export(cluster.start_gateway("nbd", "--retry-timeout", "60s"), NAME)
    handle.pwrite(b"before", 0)
    getattr(cluster, fault)("n0")
    handle.pwrite(b"after", 6)
    assert handle.pread(11, 0) == b"beforeafter"
    if fault == "pause":
        cluster.resume("n0")


@pytest.mark.parametrize("has_written", [True, False])
def test_write_delayed_in_a_frozen_gateway_never_overwrites_a_later_one(cluster, has_written):
    old_gateway, read_metric = start_metered_gateway(cluster, "--retry-timeout", "60s")
    old_handle = connect_export(old_gateway, NAME)
    if has_written:
        old_handle.pwrite(b"x=0", 0)
    old_gateway.process.send_signal(signal.SIGSTOP)
    wait_until(lambda: read_process_state(old_gateway.process.pid) == "T", "the gateway to stop")
    old_handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"x=1")), 0)
    del old_handle

    new_handle = connect_export(cluster.start_gateway("nbd"), NAME)
    new_handle.pwrite(b"x=1", 0)
    new_handle.pwrite(b"x=2", 0)
    old_gateway.process.send_signal(signal.SIGCONT)
    wait_until(lambda: read_metric("fhv_nbd_connections") == 0, "the old gateway to process the delayed write")

    assert read_metric('fhv_nbd_requests_total{command="write"}') == 1 + has_written
    new_handle.pwrite(b"!", 3)
    assert new_handle.pread(4, 0) == b"x=2!"


def test_two_shared_gateways_write_one_volume(cluster):
    handles = [connect_export(cluster.start_gateway("nbd"), NAME) for _ in range(2)]
    for index in range(6):
        handles[index % 2].pwrite(bytes([index]), 0)
        assert handles[1 - index % 2].pread(1, 0) == bytes([index])


def test_exclusive_attachment_changes_only_by_takeover(cluster):
    shared_gateway = cluster.start_gateway("nbd")
    first_gateway, second_gateway = (cluster.start_gateway("nbd", "--exclusive", holder) for holder in ("h1", "h2"))
    shared_handle, idle_shared_handle = (connect_export(shared_gateway, NAME) for _ in range(2))
    shared_handle.pwrite(b"--", 0)
    first_handles = [connect_export(first_gateway, NAME) for _ in range(2)]
    for handle in first_handles:
        handle.pwrite(b"h1", 0)
    expect_errno("EPERM", shared_handle.pwrite, b"--", 0)

    first_gateway.kill()
    cluster.run("move", NAME, "--to", "n2")
    expect_errno("EPERM", connect_export(second_gateway, NAME).pwrite, b"h2", 0)
    subprocess.run(["nbdinfo", "--map", get_export_uri(shared_gateway, NAME)], check=True)
    assert cluster.run_json("attachment", "show", NAME)["holder"] == "h1"
    first_handles = [connect_export(first_gateway.start(), NAME), connect_export(first_gateway, NAME)]
    first_handles[0].pwrite(b"h1", 0)

    cluster.run("attachment", "take", NAME, "--holder", "h2")
    second_handle = connect_export(second_gateway, NAME)
    second_handle.pwrite(b"h2", 0)
    expect_errno("EPERM", first_handles[0].pwrite, b"h1", 0)
    expect_errno("EPERM", first_handles[0].trim, 512, 0)
    expect_errno("EPERM", connect_export(first_gateway, NAME).pwrite, b"h1", 0)

    cluster.run("attachment", "release", NAME)
    for stale_handle in (first_handles[1], second_handle, idle_shared_handle):
        expect_errno("EPERM", stale_handle.pwrite, b"!!", 0)
    expect_errno("EPERM", connect_export(shared_gateway, NAME).pwrite, b"!!", 0)
    cluster.run("attachment", "reset", NAME)
    new_handle = connect_export(shared_gateway, NAME)
    new_handle.pwrite(b"ok", 2)
    assert new_handle.pread(4, 0) == b"h2ok"


def check_qemu_stays_fenced(cluster, gateway, commands):
    with start_qemu_io(gateway) as qemu_io:
        try:
            qemu_io.stdin.write("write -P 1 0 4k\n")
            assert "wrote 4096/4096" in qemu_io.stdout.readline()
            for command in commands:
                cluster.run("attachment", command, NAME, *["--holder", "h2"] * (command == "take"))
            gateway.kill()
            gateway.start()
            output = qemu_io.communicate("write -P 2 0 4k\nread -P 1 0 4k\n", timeout=30)[0]
        finally:
            qemu_io.kill()
    assert "write failed: Operation not permitted" in output
    assert "read 4096/4096" in output and "verification failed" not in output


@pytest.mark.parametrize("commands", [["take"], ["take", "release"]], ids="_".join)
def test_fenced_qemu_on_a_shared_gateway_gets_eperm_after_it_reconnects(cluster, commands):
    gateway = UnixGateway(cluster)
    check_qemu_stays_fenced(cluster, gateway.start(), commands)
    cluster.run("attachment", "release", NAME)
    with start_qemu_io(gateway) as new_qemu_io:
        assert "wrote 4096/4096" in new_qemu_io.communicate("write -P 3 0 4k\n", timeout=30)[0]


@pytest.mark.parametrize("commands", [["take"], ["release"], ["take", "release"]], ids="_".join)
def test_fenced_holder_gets_eperm_after_qemu_reconnects(cluster, commands):
    gateway, read_metric = start_metered_gateway(cluster, "--exclusive", "h1")
    check_qemu_stays_fenced(cluster, gateway, commands)
    assert read_metric('fhv_nbd_requests_total{command="write"}') == 1

    assert "h1" in cluster.run_json("attachment", "show", NAME)["fenced_holders"]
    fenced_handle = connect_export(gateway, NAME)
    cluster.run("attachment", "take", NAME, "--holder", "h1")
    expect_errno("EPERM", fenced_handle.pwrite, b"h1", 0)
    connect_export(gateway, NAME).pwrite(b"h1", 0)


def test_only_a_write_claims_a_volume(cluster):
    first_gateway, second_gateway = (cluster.start_gateway("nbd", "--exclusive", holder) for holder in ("h1", "h2"))
    subprocess.run(["nbdinfo", "--map", get_export_uri(first_gateway, NAME)], check=True)
    early_handle = connect_export(first_gateway, NAME)
    assert cluster.run_json("attachment", "show", NAME)["holder"] is None
    connect_export(second_gateway, NAME).pwrite(b"h2", 0)
    cluster.run("attachment", "take", NAME, "--holder", "h1")
    expect_errno("EPERM", early_handle.pwrite, b"h1", 0)


@pytest.mark.parametrize("survivor", ["h1", "h2"])
def test_take_ends_a_share_without_interrupting_the_remaining_holder(cluster, survivor):
    gateways = {holder: cluster.start_gateway("nbd", "--exclusive", holder) for holder in ("h1", "h2", "h3")}
    assert "no holder" in cluster.run("attachment", "share", NAME, "--holder", "h2", expected_status=3).stderr
    handles = {"h1": connect_export(gateways["h1"], NAME)}
    handles["h1"].pwrite(b"h1", 0)
    for _ in range(2):
        assert cluster.run_json("attachment", "share", NAME, "--holder", "h2")["second_holder"] == "h2"
    cluster.run("attachment", "share", NAME, "--holder", "h3", expected_status=3)
    handles["h2"] = connect_export(gateways["h2"], NAME)
    for handle in handles.values():
        handle.pwrite(b"ok", 0)
    expect_errno("EPERM", connect_export(gateways["h3"], NAME).pwrite, b"h3", 0)

    cluster.run("attachment", "take", NAME, "--holder", survivor)
    handles.pop(survivor).pwrite(b"ok", 0)
    expect_errno("EPERM", handles.popitem()[1].pwrite, b"!!", 0)
