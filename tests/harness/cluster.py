"""A local cluster, driven through the command line."""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

from harness.environment import BINARY, read_process_state, wait_until
from harness.gateway import Gateway, Mount

CRASH_PATTERN = re.compile(r"invariant violated|fatal signal|Sanitizer:|runtime error:|terminate called")


def format_options(**options):
    """Turns link_rate="1mbit" into ["--link-rate", "1mbit"]. Omits options whose value is None."""
    return [word for name, value in options.items() if value is not None
            for word in ("--" + name.replace("_", "-"), str(value))]


class Cluster:
    """`directory` is the cluster directory. `root` contains it, holds a test's files, and is removed by close.

    With `user`, which needs root, every fhv process runs as that user.
    """

    def __init__(self, binary=None, user=None):
        self.binary = binary or BINARY
        self.mount_binary = None  # If set, mounts run it instead of `binary`.
        self.root = Path(tempfile.mkdtemp(prefix="fhv-test-")).resolve()
        self.directory = self.root / "cluster"
        self.log_directory = self.directory / "logs"
        self.breakpoint_directory = self.root / "breakpoints"
        self.log_directory.mkdir(parents=True)
        self.breakpoint_directory.mkdir()
        self.root.chmod(0o755)
        self.environment = {**os.environ, "FHV_CLUSTER": str(self.directory), "RUNTIME_DIRECTORY": str(self.root),
                            "FHV_BREAKPOINT_DIRECTORY": str(self.breakpoint_directory)}
        self.credentials = {"user": user, "group": "nogroup", "extra_groups": []} if user else {}
        if user:
            for directory in (self.root, self.directory, self.log_directory, self.breakpoint_directory):
                shutil.chown(directory, user)
        self.processes = []
        self.mounts = []
        self.cleanup_process = subprocess.Popen(
            [Path(__file__).with_name("cleanup.sh"), self.binary, self.root],
            stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, process_group=0)

    def spawn(self, *arguments, **options):
        """Starts `fhv *arguments`, by default with text pipes for its output. close ends it."""
        defaults = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True,
                    "env": self.environment, "process_group": self.cleanup_process.pid, **self.credentials}
        process = subprocess.Popen([self.binary, *map(str, arguments)], **{**defaults, **options})
        self.processes.append(process)
        return process

    def run(self, *arguments, expected_status=0, timeout=120, **options):
        """Returns the CompletedProcess of `fhv *arguments`. expected_status=None accepts any exit status."""
        process = self.spawn(*arguments, **options)
        stdout, stderr = process.communicate(timeout=timeout)
        self.processes.remove(process)
        description = f"fhv {' '.join(map(str, arguments))} exited with {process.returncode}:\n{stdout}{stderr}"
        assert not CRASH_PATTERN.search(stderr or ""), description
        assert expected_status in (None, process.returncode), description
        return subprocess.CompletedProcess(process.args, process.returncode, stdout, stderr)

    def run_json(self, *arguments, **options):
        return json.loads(self.run(*arguments, "--json", **options).stdout)

    def start_all(self, node_count=None, racks=None, link_rate=None, orchestrator=False, arguments=()):
        self.run("cluster", "up", *format_options(nodes=node_count, racks=racks, link_rate=link_rate),
                 *([] if orchestrator else ["--no-orchestrator"]), *arguments, timeout=300)

    def scan(self):
        """If no node answers, the document lists them all as unreachable."""
        document = self.run_json("scan", expected_status=None)
        assert "volumes" in document, document
        return document

    def get_volume(self, name):
        """Returns the volume's entry in a scan, or None."""
        return next((volume for volume in self.scan()["volumes"] if volume["name"] == name), None)

    def create_volume(self, name, kind="block", size=None, owner=None, mirror=None):
        """A block volume has 64 MiB by default. Returns its entry in a scan."""
        size = "64M" if size is None and kind == "block" else size
        self.run("volume", "create", name, *format_options(kind=kind, size=size, owner=owner, mirror=mirror))
        return self.get_volume(name)

    def wait_until_healthy(self, name, timeout=60):
        """Returns the volume's scan entry once it is attached, with two complete copies and no move."""
        latest = None

        def check_healthy():
            nonlocal latest
            latest = self.get_volume(name)
            return (latest and latest["state"] == "attached" and latest["move"] is None
                    and latest["authoritative"] == [latest["owner"]]
                    and {latest["owner"], latest["mirror"]} <= set(latest["complete_copies"]))

        try:
            wait_until(check_healthy, f"volume {name} to be healthy", timeout)
        except AssertionError as error:
            raise AssertionError(f"{error}; last scan: {latest}") from None
        return latest

    def get_process(self, name):
        """Returns the entry of a node, or of "orchestrator", in `cluster ps`."""
        document = self.run_json("cluster", "ps")
        return {"orchestrator": document["orchestrator"], **{node["name"]: node for node in document["nodes"]}}[name]

    def read_segments(self, name):
        """Maps each segment file of node `name` to its contents. Omits one that the node deletes meanwhile."""
        segments = {}
        for path in Path(self.get_process(name)["data_directory"], "segments").iterdir():
            with contextlib.suppress(FileNotFoundError):
                segments[path] = path.read_bytes()
        return segments

    def get_pid(self, name):
        return self.get_process(name)["pid"]

    def send_signal(self, name, signal_number):
        pid = self.get_pid(name)
        assert pid is not None, f"{name} is not running"
        os.kill(pid, signal_number)
        return pid

    def kill(self, name):
        pid = self.send_signal(name, signal.SIGKILL)
        wait_until(lambda: read_process_state(pid) in (None, "Z"), f"the exit of {name}", interval=0.002)

    def pause(self, name):
        pid = self.send_signal(name, signal.SIGSTOP)
        wait_until(lambda: read_process_state(pid) == "T", f"{name} to stop", interval=0.002)

    def resume(self, name):
        self.send_signal(name, signal.SIGCONT)

    def start(self, name):
        self.run("cluster", "start", name)

    def restart(self, name):
        self.kill(name)
        self.start(name)

    def erase(self, name):
        """Removes the data directory of a stopped node."""
        node = self.get_process(name)
        assert node["pid"] is None, f"{name} is running"
        shutil.rmtree(node["data_directory"])

    def set_breakpoint(self, name, step):
        """Makes node `name` stop itself with SIGSTOP when it next completes `step` of a move."""
        (self.breakpoint_directory / f"{name}.{step}").touch()

    def wait_for_breakpoint(self, name):
        pid = self.get_pid(name)
        wait_until(lambda: read_process_state(pid) == "T", f"{name} to reach its breakpoint", interval=0.002)

    def read_log(self, name):
        return (self.log_directory / f"{name}.log").read_text(errors="replace")

    def start_gateway(self, protocol, *arguments):
        return Gateway(self, protocol, arguments).start()

    def start_mount(self, volume_name, *arguments):
        mount = Mount(self, volume_name, Path(tempfile.mkdtemp(prefix="mount-", dir=self.root)), arguments)
        self.mounts.append(mount)
        return mount.start()

    def mount(self, volume_name, *arguments):
        return self.start_mount(volume_name, *arguments).path

    def close(self, keeps_logs=False):
        """Stops and removes everything. Fails if a log reports a crash, a violated invariant or a sanitizer error."""
        try:
            self.stop_foreground_processes()
            if (self.directory / "local.json").exists():
                self.run("cluster", "down")
            crash_reports = self.list_crash_reports()
            if keeps_logs or crash_reports:
                print("logs:", shutil.copytree(self.log_directory, f"{self.root}-logs"))
            assert not crash_reports, "\n".join(crash_reports)
        finally:
            self.cleanup_process.stdin.close()
            self.cleanup_process.wait()

    def stop_foreground_processes(self):
        for process in self.processes:
            process.terminate()
            process.send_signal(signal.SIGCONT)
        for process in self.processes:
            try:
                process.wait(timeout=10)
            except subprocess.TimeoutExpired:
                process.kill()
        for mount in self.mounts:
            mount.detach()

    def list_crash_reports(self):
        logs = {path.stem: self.read_log(path.stem) for path in sorted(self.log_directory.glob("*.log"))}
        return [f"{name}: {text[max(0, match.start() - 1000):match.start() + 6000]}"
                for name, text in logs.items() if (match := CRASH_PATTERN.search(text))]
