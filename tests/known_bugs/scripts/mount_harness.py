"""Runs a local fhv cluster in private network, mount and PID namespaces. Requires root."""

import ctypes
import errno
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

BINARY = os.path.abspath(os.environ.get("FHV_BINARY", "build/fhv"))
KIB, MIB = 1 << 10, 1 << 20
MNT_FORCE = 1


class HarnessError(Exception):
    pass


def wait_until(predicate, description, timeout=60, interval=0.1):
    deadline = time.monotonic() + timeout
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise HarnessError(f"timeout of {timeout} s while waiting for {description}")
        time.sleep(interval)
    return result


def run_program(*arguments, check=True, timeout=150, **options):
    options = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE, **options}
    result = subprocess.run(list(map(str, arguments)), text=True, errors="replace", timeout=timeout, **options)
    if check and result.returncode != 0:
        raise HarnessError(f"{arguments} exited with {result.returncode}: {result.stderr} {result.stdout}")
    return result


class Cluster:
    def __init__(self, directory, node_count=3, *options, binary=BINARY):
        self.directory, self.binary, self.process_count = Path(directory), binary, 0
        self.run_command("cluster", "up", "--nodes", node_count, *options)

    def make_command(self, *arguments):
        return [self.binary, *map(str, arguments), "--cluster", str(self.directory)]

    def run_command(self, *arguments, **options):
        return run_program(*self.make_command(*arguments), **options)

    def run_json(self, *arguments, **options):
        return json.loads(self.run_command(*arguments, "--json", **options).stdout)

    def start_process(self, *arguments, prefix=()):
        self.process_count += 1
        log_path = self.directory / f"logs/{arguments[0]}-{self.process_count}.log"
        with open(log_path, "ab") as log_file:
            process = subprocess.Popen([*prefix, *self.make_command(*arguments)], stdin=subprocess.DEVNULL,
                                       stdout=log_file, stderr=log_file)
        process.log_path = log_path
        return process

    def mount_tree(self, name, *options, prefix=()):
        mount_point = self.directory.parent / f"mount{self.process_count}"
        mount_point.mkdir()
        process = self.start_process("mount", name, mount_point, *options, prefix=prefix)
        wait_until(lambda: os.path.ismount(mount_point), f"the mount of {name}", interval=0.02)
        return mount_point, process


def start_child(function, *arguments):
    """Runs function(*arguments) in a forked process, and returns its process id."""
    if (process_id := os.fork()) != 0:
        return process_id
    try:
        function(*arguments)
        os._exit(0)
    except BaseException as error:
        if getattr(error, "errno", None) not in (errno.ENOTCONN, errno.ECONNABORTED, errno.ENOENT):
            traceback.print_exc()
        os._exit(1)


def abort_mount(mount_point):
    """Runs `umount -f`, without which the callers of a deadlocked mount cannot be killed."""
    ctypes.CDLL(None).umount2(bytes(mount_point), MNT_FORCE)


def get_error_name(function, *arguments):
    """Returns the errno name with which function(*arguments) fails, or "OK"."""
    try:
        function(*arguments)
        return "OK"
    except OSError as error:
        return errno.errorcode[error.errno]


def run_test(test_function):
    """Calls test_function(scratch_directory, is_control), which returns True if the bug shows, and exits."""
    if "FHV_TEST_SCRATCH" not in os.environ:
        scratch_directory = tempfile.mkdtemp(prefix="fhv")
        os.chmod(scratch_directory, 0o755)
        environment = {name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")}
        environment.update(FHV_TEST_SCRATCH=scratch_directory, TMPDIR=scratch_directory, FHV_POLLING="off",
                           AWS_EC2_METADATA_DISABLED="true")
        try:
            # The shell is PID 1, and reaps the daemonized nodes.
            status = subprocess.run(
                ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc", "bash", "-c",
                 'ip link set lo up && "$@"; exit $?', "bash", sys.executable, "-B", "-u", *sys.argv],
                env=environment).returncode
        finally:
            shutil.rmtree(scratch_directory, ignore_errors=True)
        sys.exit({10: 0, 11: 1}.get(status, 2))
    try:
        signal.alarm(235)
        has_bug = test_function(Path(os.environ["FHV_TEST_SCRATCH"]), "--control" in sys.argv)
        print("RESULT:", "the bug shows" if has_bug else "the bug does not show")
        os._exit(11 if has_bug else 10)
    except BaseException:
        traceback.print_exc()
        os._exit(2)
