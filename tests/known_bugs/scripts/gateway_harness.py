"""A local cluster, gateways and a reconnecting QEMU client for the reproduction scripts.

run_script executes a scenario in private network, mount and PID namespaces, which requires root.
Exit status: 1 if the scenario returns True (the bug shows), 0 if it returns False, 2 on a harness error.
FHV_BINARY is the program. FHV_PREVIOUS_BINARY is that of commit 53698ab, for the scripts that mix releases.
"""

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

MIB = 1 << 20
S3_ADDRESS = "127.0.0.1:9000"


def log_message(text):
    print(f"{time.strftime('%H:%M:%S')} {text}", flush=True)


def wait_until(predicate, description, timeout=30):
    deadline = time.monotonic() + timeout
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description} did not occur within {timeout} s")
        time.sleep(0.1)
    return result


def get_previous_binary():
    return os.path.abspath(os.environ["FHV_PREVIOUS_BINARY"])


def run_program(*arguments, check=True, timeout=120, **options):
    result = subprocess.run(list(map(str, arguments)), text=True, errors="replace", capture_output=True,
                            stdin=subprocess.DEVNULL, timeout=timeout, **options)
    if check and result.returncode != 0:
        raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stdout}{result.stderr}")
    return result


class Server:
    """An fhv gateway, which prints one line when it serves."""

    def __init__(self, cluster, arguments, binary):
        self.cluster, self.arguments, self.binary = cluster, list(map(str, arguments)), binary
        self.start_process()

    def start_process(self):
        log_path = self.cluster.root_directory / "servers.log"
        with log_path.open("ab") as log_file:
            self.process = subprocess.Popen([self.binary, *self.arguments], env=self.cluster.environment,
                                            stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=log_file)
        if not self.process.stdout.readline():
            raise RuntimeError(f"fhv {self.arguments} did not start: {log_path.read_text()[-1000:]}")

    def restart_process(self, binary=None):
        self.process.terminate()
        self.process.wait()
        self.binary = binary or self.binary
        self.start_process()


class Cluster:
    def __init__(self, root_directory):
        self.binary = os.path.abspath(os.environ["FHV_BINARY"])
        self.root_directory = Path(root_directory)
        self.directory = self.root_directory / "cluster"
        self.socket_path = self.root_directory / "socket"
        self.environment = {**os.environ, "FHV_CLUSTER": str(self.directory)}

    def run_command(self, *arguments, binary=None, **options):
        return run_program(binary or self.binary, *arguments, env=self.environment, **options)

    def try_command(self, *arguments, **options):
        """Logs the result, and returns True if the exit status is 0."""
        result = self.run_command(*arguments, check=False, **options)
        output = (result.stdout + result.stderr).strip()[:300]
        log_message(f"fhv {' '.join(map(str, arguments))} exited with {result.returncode}: {output}")
        return result.returncode == 0

    def run_json(self, *arguments, **options):
        return json.loads(self.run_command(*arguments, "--json", **options).stdout)

    def start_nodes(self, node_count, binary=None):
        self.run_command("cluster", "up", "--nodes", node_count, binary=binary)

    def start_server(self, *arguments, binary=None):
        return Server(self, arguments, binary or self.binary)

    def start_unix_gateway(self, *arguments, binary=None):
        return self.start_server("gateway", "nbd", "--listen", f"unix:{self.socket_path}", "--retry-timeout", "60s",
                                 *arguments, binary=binary)

    def get_volume(self, name):
        return next(volume for volume in self.run_json("scan", check=False)["volumes"] if volume["name"] == name)

    def signal_node(self, name, signal_number=signal.SIGKILL):
        nodes = self.run_json("cluster", "ps")["nodes"]
        os.kill(next(node["pid"] for node in nodes if node["name"] == name), signal_number)


class QemuClient:
    """One qemu-io process with the `reconnect-delay` of docs/block.md. `address` is a socket path or (host, port)."""

    PROMPT = b"qemu-io> "

    def __init__(self, address, export_name, command_prefix=()):
        server = (f"server.type=inet,server.host={address[0]},server.port={address[1]}" if isinstance(address, tuple)
                  else f"server.type=unix,server.path={address}")
        options = f"driver=nbd,{server},export={export_name},reconnect-delay=120"
        self.process = subprocess.Popen([*command_prefix, "qemu-io", "--image-opts", options], bufsize=0,
                                        stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        self.read_output()

    def read_output(self):
        output = b""
        while not output.endswith(self.PROMPT):
            if not (data := self.process.stdout.read(65536)):
                raise RuntimeError(f"qemu-io exited: {output}")
            output += data
        return output.removesuffix(self.PROMPT).decode().strip()

    def try_command(self, command):
        self.process.stdin.write(f"{command}\n".encode())
        output = self.read_output()
        log_message(f"qemu-io {self.process.pid}: {command}: {output.partition(chr(10))[0]}")
        return "failed" not in output

    def run_command(self, command):
        if not self.try_command(command):
            raise RuntimeError(f"the qemu-io command {command!r} failed")

    def close_disk(self):
        self.process.stdin.close()
        self.process.wait()


def create_s3_client(key, address=S3_ADDRESS):
    import boto3
    from botocore.config import Config

    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    return boto3.client("s3", endpoint_url=f"http://{address}", region_name="us-east-1",
                        aws_access_key_id=key["access_key"], aws_secret_access_key=key["secret_key"],
                        config=Config(signature_version="s3v4", retries={"max_attempts": 0}, proxies={}))


def run_script(run_scenario):
    """Calls run_scenario(cluster, is_control) and exits."""
    try:
        root_directory = os.environ.get("FHV_SCENARIO_DIRECTORY")
        if root_directory is None:
            root_directory = tempfile.mkdtemp(prefix="fhv-")
            os.chmod(root_directory, 0o755)
            try:
                # The shell is process 1 of the namespace, and reaps the nodes that a scenario kills.
                status = subprocess.run(
                    ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc", "bash", "-c",
                     'ip link set lo up && "$@"; exit $?', "bash", sys.executable, "-B", *sys.argv],
                    env={**os.environ, "FHV_SCENARIO_DIRECTORY": root_directory}).returncode
            finally:
                shutil.rmtree(root_directory, ignore_errors=True)
            status = {10: 0, 11: 1}.get(status, 2)
        else:
            has_bug = run_scenario(Cluster(root_directory), "--control" in sys.argv)
            log_message("RESULT: the bug shows" if has_bug else "RESULT: the bug does not show")
            status = 11 if has_bug else 10
    except Exception:
        traceback.print_exc()
        status = 2
    sys.stdout.flush()
    os._exit(status)
