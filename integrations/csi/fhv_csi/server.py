"""Serves the identity, controller and node services on one Unix socket."""

import argparse
import contextlib
import logging
import os
import re
import signal
import socket
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import grpc  # type: ignore[import]

from fhv_csi.commands import Fhv, run_program
from fhv_csi.controller import Controller
from fhv_csi.node import Node
from fhv_csi.protocol import (MESSAGE_CLASSES, METHODS, PACKAGE, CsiError, Message, Reply, StatusCode,
                              check_required_fields)

DRIVER_NAME = "fhv.csi"
CONTROLLER_SERVICE, ONLINE_EXPANSION = 1, 1
# Threads start on demand. An unavailable volume blocks at most two, one for a change and one for statistics.
THREAD_COUNT = 4096
STATISTICS_WAIT_SECONDS = 5
SHUTDOWN_TIMEOUT_SECONDS = 30


class Identity:
    def __init__(self, fhv: Fhv) -> None:
        self.version = run_program(fhv.binary, "--version").stdout.split()[1]

    def get_plugin_info(self, _: Message) -> Reply:
        return {"name": DRIVER_NAME, "vendor_version": self.version}

    def get_plugin_capabilities(self, _: Message) -> Reply:
        return {"capabilities": [{"service": {"type": CONTROLLER_SERVICE}},
                                 {"volume_expansion": {"type": ONLINE_EXPANSION}}]}

    def probe(self, _: Message) -> Reply:
        return {}


class CallGuard:
    """Admits one changing call per service and volume. A caller that times out repeats a call that is still running.

    A kubelet asks for statistics once for each pod, and those calls block while a tree is unavailable. They run one at
    a time as well, but wait briefly for their turn.
    """

    def __init__(self) -> None:
        self.condition = threading.Condition()
        self.active_keys: set[tuple[str, str]] = set()

    @contextlib.contextmanager
    def admit_call(self, service: str, method: str, request: Message) -> Iterator[None]:
        subject = next((getattr(request, name) for name in ("volume_id", "snapshot_id", "name")
                        if hasattr(request, name)), None)
        if subject is None or method == "ValidateVolumeCapabilities":
            yield
            return
        is_query = method == "NodeGetVolumeStats"
        key = (method if is_query else service, subject)
        with self.condition:
            if not self.condition.wait_for(lambda: key not in self.active_keys,
                                           STATISTICS_WAIT_SECONDS if is_query else 0):
                raise CsiError(StatusCode.ABORTED, f"another call for {subject!r} is in progress")
            self.active_keys.add(key)
        try:
            yield
        finally:
            with self.condition:
                self.active_keys.remove(key)
                self.condition.notify_all()


def create_handler(service: str, method: str, implementation: object, guard: CallGuard) -> Any:
    function = getattr(implementation, re.sub(r"(?<!^)([A-Z])", r"_\1", method).lower())
    response_class = MESSAGE_CLASSES[f"{method}Response"]

    def handle_call(request: Message, context: Any) -> Message:
        try:
            check_required_fields(service, method, request)
            with guard.admit_call(service, method, request):
                return response_class(**function(request))
        except (CsiError, OSError) as error:
            logging.warning("%s failed: %s", method, error)
            context.abort(error.code if isinstance(error, CsiError) else StatusCode.INTERNAL, str(error))

    return grpc.unary_unary_rpc_method_handler(handle_call, MESSAGE_CLASSES[f"{method}Request"].FromString,
                                               response_class.SerializeToString)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="fhv-csi", description="Serve the Container Storage Interface for fhv.")
    parser.add_argument("--socket", default="/var/lib/kubelet/plugins/fhv.csi/csi.sock", help="default: %(default)s")
    parser.add_argument("--node-name", default=socket.gethostname(), help="unique among the hosts; default: host name")
    parser.add_argument("--cluster", default=os.environ.get("FHV_CLUSTER", "/etc/fhv"),
                        help="a directory with an operator's credential; default: $FHV_CLUSTER, else /etc/fhv")
    parser.add_argument("--retry-timeout", default="10m", help="of devices and mounts; default: %(default)s")
    parser.add_argument("--binary", default="fhv", help="the fhv program; default: %(default)s")
    arguments = parser.parse_args()
    if not os.path.isfile(os.path.join(arguments.cluster, "cluster.toml")):
        parser.error(f"--cluster {arguments.cluster!r} has no cluster.toml")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    logging.basicConfig(level=logging.INFO, format="%(levelname)s %(message)s")
    fhv = Fhv(arguments.binary, os.path.realpath(arguments.cluster))
    implementations = {"Identity": Identity(fhv), "Controller": Controller(fhv),
                       "Node": Node(fhv, arguments.node_name, arguments.retry_timeout)}
    guard = CallGuard()
    server = grpc.server(ThreadPoolExecutor(THREAD_COUNT), [
        grpc.method_handlers_generic_handler(f"{PACKAGE}.{service}", {
            method: create_handler(service, method, implementations[service], guard) for method in methods})
        for service, methods in METHODS.items()])
    socket_path = os.path.abspath(arguments.socket)
    os.makedirs(os.path.dirname(socket_path), exist_ok=True)
    previous_mask = os.umask(0o077)  # Whoever connects has the operator's rights.
    server.add_insecure_port(f"unix:{socket_path}")
    os.umask(previous_mask)
    server.start()
    signal.signal(signal.SIGTERM, lambda *_: server.stop(SHUTDOWN_TIMEOUT_SECONDS))
    print(f"Serving CSI on {socket_path}", flush=True)
    server.wait_for_termination()
