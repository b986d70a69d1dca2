"""Starts file_agent.c on this machine or in a guest with Linux's NFS client, and sends it commands."""

import os
import socket
import subprocess
from pathlib import Path

from harness.guest import HOST_ADDRESS, Guest

REPLY_TIMEOUT_SECONDS = 600
# The options for which docs/reference/nfs.md promises P3. With nosharecache, each mount has its own pages.
MOUNT_COMMAND = ("mkdir {path}; until mount -t nfs -o vers=3,proto=tcp,port={port},mountport={port},mountproto=tcp,"
                 "nolock,noac,lookupcache=none,nosharecache,addr={host} {host}:/{volume} {path}; do sleep 1; done")


class Agent:
    """The process exits when this connection closes."""

    def __init__(self, connection):
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.settimeout(REPLY_TIMEOUT_SECONDS)
        self.stream = connection.makefile("rwb")
        connection.close()

    def call(self, command, path="-", second_path="-", size=0, data=b""):
        """Returns the reply's bytes. Raises OSError only for an error of the file system."""
        try:
            self.stream.write(f"{command} {size or len(data)} {path} {second_path}\n".encode() + data)
            self.stream.flush()
            error, reply_size = map(int, self.stream.readline().split())
            reply = self.stream.read(reply_size)
        except (OSError, ValueError) as cause:
            raise AssertionError(f"the agent did not answer {command} {path}: {cause!r}") from cause
        if error:
            raise OSError(error, f"{command} {path[:40]}: {os.strerror(error)}")
        return reply


class AgentLauncher:
    def __init__(self, cluster):
        self.cluster = cluster
        self.program = cluster.root / "file_agent"
        subprocess.run(["cc", "-static", "-O2", "-Wall", "-o", self.program, Path(__file__).with_name("file_agent.c")],
                       check=True)
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.listener.settimeout(REPLY_TIMEOUT_SECONDS)
        self.port = self.listener.getsockname()[1]

    def accept_agent(self):
        return Agent(self.listener.accept()[0])

    def start_local_agent(self):
        self.cluster.processes.append(subprocess.Popen([self.program, "127.0.0.1", str(self.port)],
                                                       process_group=self.cluster.cleanup_process.pid))
        return self.accept_agent()

    def start_guest_agents(self, exports):
        """Boots one guest. Returns an agent and a mount point for each (volume, NFS gateway) of `exports`."""
        paths = [f"/mnt/{index}" for index in range(len(exports))]
        commands = [MOUNT_COMMAND.format(path=path, port=gateway.port, host=HOST_ADDRESS, volume=volume)
                    for path, (volume, gateway) in zip(paths, exports)]
        commands += [f"/file_agent {HOST_ADDRESS} {self.port} &" for _ in exports]
        guest = Guest(self.cluster.root, "\n".join([*commands, "wait"]), modules=["nfsv3"],
                      files={"/file_agent": self.program}, has_network=True)
        self.cluster.processes.append(guest.process)
        return [(self.accept_agent(), path) for path in paths]
