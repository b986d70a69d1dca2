"""What NBD's reconnections make impossible for plain export names (docs/reference/block.md)."""

import contextlib
import subprocess

from harness.gateway import UnixGateway
from known_bugs.expectations import expect_equal, parametrize_trigger

PROMPT = b"qemu-io> "


@contextlib.contextmanager
def start_qemu_client(server_options, *arguments):
    """Yields a function that runs a command of qemu-io on "disk", and returns whether it has succeeded."""
    def read_output():
        output = b""
        while not output.endswith(PROMPT):
            assert (data := process.stdout.read(65536)), f"qemu-io exited: {output}"
            output += data
        return output

    def run_command(command):
        process.stdin.write(f"{command}\n".encode())
        return b"failed" not in read_output()

    options = f"driver=nbd,{server_options},export=disk,reconnect-delay=120"
    with subprocess.Popen(["qemu-io", *arguments, "--image-opts", options], bufsize=0, stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as process:
        read_output()
        yield run_command
        process.communicate()


def restart_gateway(gateway):
    gateway.stop()
    gateway.start()


@parametrize_trigger("a reconnection over TCP looks like another client with that address")
def test_disk_is_deleted_after_its_tcp_writer_has_closed_it(cluster, has_trigger):
    cluster.create_volume("disk", size="16M")
    gateway = cluster.start_gateway("nbd", "--retry-timeout", "60s")
    with start_qemu_client(f"server.type=inet,server.host={gateway.host},server.port={gateway.port}") as run_command:
        assert run_command("write -P 1 0 4k")
        if has_trigger:
            restart_gateway(gateway)
        assert run_command("read -P 1 0 4k")
    expect_equal(cluster.run("volume", "delete", "disk", expected_status=None).returncode, 0)


@parametrize_trigger("QEMU does not reconnect in order to close a read-only disk")
def test_process_reads_the_next_disk_of_a_name_that_it_has_closed(cluster, has_trigger):
    cluster.create_volume("disk", size="16M")
    gateway = UnixGateway(cluster, "--retry-timeout", "60s").start()
    server_options = f"server.type=unix,server.path={gateway.path}"
    with start_qemu_client(server_options, "-r") as run_command:
        assert run_command("read 0 4k")
        if has_trigger:
            restart_gateway(gateway)
        assert run_command("close")
        cluster.run("volume", "delete", "disk", "--force")
        cluster.create_volume("disk", size="16M")
        assert run_command(f"open -r driver=nbd,{server_options},export=disk")
        is_readable = run_command("read 0 4k")
    expect_equal(is_readable, True)
