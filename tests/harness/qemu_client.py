"""QEMU's NBD client, which reconnects and resends."""

import contextlib
import subprocess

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
