"""A machine with Linux's NBD driver and a credential for a test cluster, for tests of kernel block devices.

It is a QEMU guest whose root file system is a read-only view of this machine's, so it has the same programs. Its /run,
/tmp and /mnt are its own, apart from the repository and the build. It needs root.
"""

import base64
import itertools
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

from harness.environment import REPOSITORY, wait_until
from harness.guest import HOST_ADDRESS, Guest, format_shared_memory_arguments

VIRTIOFSD = "/usr/lib/qemu/virtiofsd"
CLUSTER_DIRECTORY = "/run/cluster"

# Routes the cluster's loopback address to this machine. It then runs each line of the console as a command, and prints
# its exit status and output on one line.
SCRIPT = """
stty -echo -icanon
dmesg -n 1
ip address del 127.0.0.1/8 dev lo
ip address add 127.0.0.1/32 dev lo
echo 1 > /proc/sys/net/ipv4/conf/eth0/route_localnet
ip route add 127.0.0.0/8 via {host_address}
mkdir /host /source
mount -t virtiofs -o ro root /source
mount --bind /source /host
for directory in dev proc sys; do mount --bind /$directory /host/$directory; done
for directory in run tmp mnt; do mount -t tmpfs tmpfs /host/$directory; done
cp -r /source/{cluster_directory} /host/{guest_cluster_directory}
cp -r /source/{cluster_directory}/../bin /host/run/bin
for directory in {repository} {binary_directory}; do
  mkdir -p /host/$directory
  mount --bind /source/$directory /host/$directory
done
ln -s {binary} /host/run/bin/fhv
export FHV_CLUSTER={guest_cluster_directory} PATH=/run/bin:/usr/sbin:/usr/bin:/sbin:/bin PYTHONDONTWRITEBYTECODE=1
echo reading commands
while read -r number command; do
  status=0
  chroot /host /bin/sh -ec "$(echo "$command" | base64 -d)" </dev/null >/tmp/output-$number 2>&1 || status=$?
  echo "result $number $status $(base64 -w 0 </tmp/output-$number) end"
done
"""


class ClientHost:
    """Boots at construction. Use it as a context manager."""

    def __init__(self, cluster, forwarded_ports=(), programs=(), kernel_directory=None, cpu_count=1):
        """`programs` are copied into the guest's PATH. `kernel_directory` is a result of guest.fetch_recent_kernel."""
        directory = Path(tempfile.mkdtemp(prefix="host-", dir=cluster.root))
        cluster_directory = directory / "cluster"
        cluster_directory.mkdir()
        for name in ("cluster.toml", "credential.toml", "cluster.secret"):
            shutil.copy(cluster.directory / name, cluster_directory)
        (directory / "bin").mkdir()
        for program in programs:
            shutil.copy(program, directory / "bin")
        socket_path = directory / "virtiofs"
        self.file_server = subprocess.Popen(
            ["setpriv", "--pdeathsig", "KILL", VIRTIOFSD, f"--socket-path={socket_path}", "-o",
             "source=/,cache=always,sandbox=chroot,log_level=err"])
        wait_until(socket_path.exists, "virtiofsd to listen")
        binary = Path(cluster.binary).resolve()
        script = SCRIPT.format(cluster_directory=cluster_directory, guest_cluster_directory=CLUSTER_DIRECTORY,
                               binary=binary, binary_directory=binary.parent, repository=REPOSITORY,
                               host_address=HOST_ADDRESS)
        arguments = ["-cpu", "max", "-smp", str(cpu_count), *format_shared_memory_arguments(1024),
                     "-chardev", f"socket,id=root,path={socket_path}",
                     "-device", "vhost-user-fs-pci,chardev=root,tag=root"]
        self.guest = Guest(directory, script, modules=["virtiofs", "nbd", "loop", "xfs", "nfsv3", "nfsv4", "tcp_diag"],
                           has_network=True, arguments=arguments, forwarded_ports=forwarded_ports,
                           kernel_directory=kernel_directory)
        self.command_numbers = itertools.count()
        self.is_ready = False

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.guest.__exit__(*exception)
        self.file_server.kill()
        self.file_server.wait()

    def run(self, command, expected_status=0, timeout=300):
        """Runs `command` with `sh -e`, and returns its stripped output. expected_status=None accepts any status."""
        if not self.is_ready:
            self.guest.wait_for_output("reading commands")
            self.is_ready = True
        number = next(self.command_numbers)
        self.guest.send_line(f"{number} {base64.b64encode(command.encode()).decode()}")
        self.guest.wait_for_output(f"result {number} ", timeout)
        pattern = re.compile(rf"^result {number} (\d+) (\S*) end", re.MULTILINE)
        match = wait_until(lambda: pattern.search(self.guest.read_output()), f"the output of {command!r}")
        output = base64.b64decode(match[2]).decode(errors="replace").strip()
        assert expected_status in (None, int(match[1])), f"{command!r} exited with {match[1]}:\n{output}"
        return output
