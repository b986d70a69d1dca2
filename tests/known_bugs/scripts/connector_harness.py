"""A local cluster, S3 and NBD gateways and a minimal Signature Version 4 client for the reproduction scripts.

run_script executes a scenario in private network, mount and PID namespaces, which requires root.
Exit status: 1 if the scenario returns True (the bug shows), 0 if it returns False, 2 on a harness error.
"""

import collections
import hashlib
import hmac
import http.client
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.parse

import nbd

KIB = 1 << 10
MIB = 1 << 20
Response = collections.namedtuple("Response", "status code headers body")


def log_message(text):
    print(f"{time.strftime('%H:%M:%S')} {text}\n", end="", flush=True)


def wait_until(predicate, description, timeout=30):
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description} did not occur within {timeout} s")
        time.sleep(0.05)


class Gateway:
    def __init__(self, cluster, port, arguments):
        self.cluster, self.port, self.arguments = cluster, port, [str(argument) for argument in arguments]
        self.start_process()

    def start_process(self):
        with open(f"{self.cluster.directory}/logs/s3-{self.port}.log", "ab") as log_file:
            self.process = subprocess.Popen(
                [self.cluster.binary, "gateway", "s3", "--listen", f"127.0.0.1:{self.port}", *self.arguments],
                env=self.cluster.environment, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file)
        wait_until(self.is_listening, f"the start of the gateway on port {self.port}")

    def is_listening(self):
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", self.port)) == 0

    def kill_process(self):
        self.process.kill()
        self.process.wait()


class Cluster:
    def __init__(self, root_directory):
        self.binary = os.path.abspath(os.environ["FHV_BINARY"])
        self.root_directory = root_directory
        self.directory = f"{root_directory}/cluster"
        self.environment = {**os.environ, "FHV_CLUSTER": self.directory}
        self.gateways = []

    def run_command(self, *arguments, check=True, timeout=120):
        result = subprocess.run([self.binary, *map(str, arguments)], env=self.environment, text=True,
                                stdin=subprocess.DEVNULL, capture_output=True, timeout=timeout)
        if check and result.returncode != 0:
            raise RuntimeError(f"fhv {arguments} exited with {result.returncode}: {result.stdout}{result.stderr}")
        return result

    def run_json(self, *arguments, **options):
        return json.loads(self.run_command(*arguments, "--json", **options).stdout)

    def start_nodes(self, node_count, *arguments):
        self.run_command("cluster", "up", "--nodes", node_count, *arguments)

    def start_gateway(self, *arguments):
        self.gateways.append(Gateway(self, 9100 + len(self.gateways), arguments))
        return self.gateways[-1]

    def create_bucket(self, name, *arguments):
        """Returns a bucket key for the new bucket."""
        self.run_command("volume", "create", name, "--kind", "bucket", *arguments)
        return self.run_json("key", "create", "--volume", name)

    def get_volume(self, name):
        volumes = self.run_json("scan", check=False)["volumes"]
        return next((volume for volume in volumes if volume["name"] == name), None)

    def get_members(self, name, shard_index=0):
        """Returns the names of the shard's owner, mirror and witness."""
        shard = self.get_volume(name)["shards"][shard_index]
        return [shard[role] for role in ("owner", "mirror", "witness")]

    def place_copies(self, name, shard_index, node_names):
        """Moves the shard's two copies to node_names."""
        while sources := set(copies := self.get_members(name, shard_index)[:2]) - set(node_names):
            destination = min(set(node_names) - set(copies))
            self.run_command("move", name, "--shard", shard_index, "--from", min(sources), "--to", destination)

    def get_data_directory(self, name):
        return next(node["data_directory"] for node in self.run_json("cluster", "ps")["nodes"] if node["name"] == name)

    def kill_nodes(self, names):
        """Kills the nodes at once, so that no failover happens between their exits."""
        pids = [self.get_node_pid(name) for name in names]
        for signal_number in (signal.SIGSTOP, signal.SIGKILL):
            for pid in pids:
                os.kill(pid, signal_number)
        wait_until(lambda: not any(map(self.get_node_pid, names)), f"the exit of {names}")

    def save_disk_images(self, names):
        self.kill_nodes(names)
        for name in names:
            subprocess.run(["cp", "-a", self.get_data_directory(name), f"{self.root_directory}/{name}"], check=True)
        self.run_command("cluster", "up")

    def restore_disk_images(self, names):
        """A node without a saved image gets an empty disk."""
        self.kill_nodes(names)
        for name in names:
            shutil.rmtree(directory := self.get_data_directory(name))
            if os.path.exists(image := f"{self.root_directory}/{name}"):
                os.rename(image, directory)
        self.run_command("cluster", "up")

    def start_nbd_gateway(self, name, *arguments, command_prefix=()):
        """Returns the process and the path of its Unix socket."""
        path = f"{self.root_directory}/{name}.socket"
        process = subprocess.Popen(
            [*command_prefix, self.binary, "gateway", "nbd", "--listen", f"unix:{path}", "--threads", "1",
             "--retry-timeout", "30s", *arguments],
            env=self.environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        wait_until(lambda: os.path.exists(path), f"the creation of {path}")
        return process, path

    def start_node(self, name):
        self.run_command("cluster", "start", name)

    def get_node_pid(self, name):
        return next(node["pid"] for node in self.run_json("cluster", "ps")["nodes"] if node["name"] == name)

    def send_signal(self, name, signal_number):
        os.kill(self.get_node_pid(name), signal_number)

    def kill_node(self, name):
        self.send_signal(name, signal.SIGKILL)
        wait_until(lambda: self.get_node_pid(name) is None, f"the exit of {name}")


class Client:
    """Sends each request once, on a new connection."""

    def __init__(self, gateway, key, timeout=60):
        self.port, self.key, self.timeout = gateway.port, key, timeout

    def sign_request(self, method, path, query=None, headers=None):
        """Returns the request target and the headers, including Authorization."""
        timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        headers = {"host": f"127.0.0.1:{self.port}", "x-amz-date": timestamp,
                   "x-amz-content-sha256": "UNSIGNED-PAYLOAD",
                   **{name.lower(): str(value) for name, value in (headers or {}).items()}}
        path = urllib.parse.quote(path)
        query_text = "&".join(f"{name}={urllib.parse.quote(str(value), safe='')}"
                              for name, value in sorted((query or {}).items()))
        names = sorted(headers)
        canonical = "\n".join([method, path, query_text, *(f"{name}:{headers[name]}" for name in names), "",
                               ";".join(names), headers["x-amz-content-sha256"]])
        scope = f"{timestamp[:8]}/us-east-1/s3/aws4_request"
        signature = f"AWS4{self.key['secret_key']}".encode()
        text = f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{hashlib.sha256(canonical.encode()).hexdigest()}"
        for message in (*scope.split("/"), text):
            signature = hmac.digest(signature, message.encode(), "sha256")
        headers["authorization"] = (f"AWS4-HMAC-SHA256 Credential={self.key['access_key']}/{scope}, "
                                    f"SignedHeaders={';'.join(names)}, Signature={signature.hex()}")
        return path + ("?" + query_text if query_text else ""), headers

    def start_request(self, method, path, query=None, headers=None, body=None):
        """Sends the request, and returns its HTTPConnection."""
        target, headers = self.sign_request(method, path, query, headers)
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=self.timeout)
        connection.request(method, target, body, headers)
        return connection

    def send_request(self, method, path, query=None, headers=None, body=None, expected_status=None):
        response = read_response(self.start_request(method, path, query, headers, body))
        if expected_status not in (None, response.status):
            raise RuntimeError(f"{method} {path}: expected {expected_status}, "
                               f"got {response.status} {response.body[:400]}")
        return response


def open_disk(socket_path, name):
    handle = nbd.NBD()
    handle.connect_uri(f"nbd+unix:///{name}?socket={socket_path}")
    return handle


def try_write(handle, data, offset):
    """Returns the name of the error, or None."""
    try:
        handle.pwrite(data, offset)
    except nbd.Error as error:
        return error.errno or str(error)
    return None


def read_response(connection):
    try:
        response = connection.getresponse()
        body = response.read()
    finally:
        connection.close()
    error_code = find_element(body, "Code") if response.status >= 400 else None
    return Response(response.status, error_code, response.headers, body)


def find_elements(body, name):
    return re.findall(f"<{name}>(.*?)</{name}>", body.decode(errors="replace"), re.DOTALL)


def find_element(body, name):
    return next(iter(find_elements(body, name)), None)


def run_script(run_scenario):
    """Calls run_scenario(cluster, is_control) and exits."""
    try:
        root_directory = os.environ.get("FHV_SCENARIO_DIRECTORY")
        if root_directory is None:
            root_directory = tempfile.mkdtemp(prefix="fhv-connector-")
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
