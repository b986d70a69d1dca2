"""Foreground servers that a test starts, kills and restarts."""

import contextlib
import os
import signal
import socket
import subprocess

from harness.environment import accepts_connections, read_process_state, reserve_port, wait_until


class Server:
    """A foreground fhv process whose output is appended to `log_file`."""

    def __init__(self, cluster, log_name, arguments):
        self.cluster = cluster
        self.arguments = arguments
        self.log_file = cluster.log_directory / f"{log_name}.log"
        self.process = None

    def is_ready(self):
        raise NotImplementedError

    def get_binary(self):
        return self.cluster.binary

    def start(self):
        with self.log_file.open("ab") as log:
            self.process = self.cluster.spawn(*self.arguments, executable=self.get_binary(), stdout=log, stderr=log)

        def check_ready():
            assert self.process.poll() is None, f"{self.arguments} exited:\n{self.log_file.read_text()}"
            return self.is_ready()

        wait_until(check_ready, f"the start of {self.arguments}", interval=0.01)
        return self

    def kill(self):
        self.process.kill()
        self.process.wait()

    def stop(self):
        """Sends SIGTERM and returns the exit status."""
        self.process.terminate()
        self.process.send_signal(signal.SIGCONT)
        return self.process.wait(timeout=30)


class Gateway(Server):
    """Listens on a loopback port that stays the same across restarts."""

    def __init__(self, cluster, protocol, arguments):
        self.host = "127.0.0.1"
        self.port = reserve_port()
        self.address = f"{self.host}:{self.port}"
        arguments = ["gateway", protocol, "--listen", self.address, *arguments]
        super().__init__(cluster, f"{protocol}-{self.port}", arguments)

    def is_ready(self):
        return accepts_connections(self.host, self.port)


@contextlib.contextmanager
def freeze_gateway(gateway):
    gateway.process.send_signal(signal.SIGSTOP)
    wait_until(lambda: read_process_state(gateway.process.pid) == "T", "the gateway to stop")
    try:
        yield
    finally:
        gateway.process.send_signal(signal.SIGCONT)


class UnixGateway(Server):
    def __init__(self, cluster, *arguments):
        self.path = cluster.root / "nbd.socket"
        super().__init__(cluster, "nbd-unix", ["gateway", "nbd", "--listen", f"unix:{self.path}", *arguments])

    def is_ready(self):
        with socket.socket(socket.AF_UNIX) as probe:
            return probe.connect_ex(str(self.path)) == 0


class Mount(Server):
    def __init__(self, cluster, volume_name, path, arguments):
        self.path, self.volume_name = path, volume_name
        super().__init__(cluster, path.name, ["mount", volume_name, path, *arguments])

    def get_binary(self):
        return self.cluster.mount_binary or self.cluster.binary

    def is_ready(self):
        with open("/proc/self/mounts") as mounts:
            return f" {self.path} " in mounts.read()

    def kill(self):
        super().kill()
        self.detach()

    def detach(self):
        if self.is_ready():
            command = ["umount", "--lazy"] if os.geteuid() == 0 else ["fusermount3", "-uz"]
            subprocess.run([*command, self.path], check=False)
