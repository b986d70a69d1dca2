"""The CSI driver, and the calls of a container orchestrator. Importing it puts `fhv_csi` on the module path."""

import subprocess
import sys

import grpc
import pytest

from harness.environment import REPOSITORY

sys.path.append(str(REPOSITORY / "integrations/csi"))
from fhv_csi.protocol import MESSAGE_CLASSES, METHODS, PACKAGE, AccessMode  # noqa: E402

DRIVER = REPOSITORY / "integrations/csi/fhv-csi"
SHARED = {"mount": {}, "access_mode": {"mode": AccessMode.MULTI_NODE_MULTI_WRITER}}


class CsiClient:
    def __init__(self, target):
        self.channel = grpc.insecure_channel(target, [("grpc.enable_http_proxy", 0),
                                                      ("grpc.max_reconnect_backoff_ms", 500)])

    def call(self, method, **fields):
        [service] = [service for service, methods in METHODS.items() if method in methods]
        request_class = MESSAGE_CLASSES[f"{method}Request"]
        stub = self.channel.unary_unary(f"/{PACKAGE}.{service}/{method}", request_class.SerializeToString,
                                        MESSAGE_CLASSES[f"{method}Response"].FromString)
        return stub(request_class(**fields), timeout=300, wait_for_ready=True)

    def get_failure(self, method, **fields):
        with pytest.raises(grpc.RpcError) as failure:
            self.call(method, **fields)
        return failure.value.code().name

    def create_volume(self, name, capability, size, **fields):
        return self.call("CreateVolume", name=name, volume_capabilities=[capability],
                         capacity_range={"required_bytes": size}, **fields).volume.volume_id


class Driver(CsiClient):
    """The driver on this machine."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.socket_path = cluster.root / "csi.sock"
        self.start()

    def start(self):
        self.process = subprocess.Popen(
            ["setpriv", "--pdeathsig", "KILL", DRIVER, "--socket", self.socket_path, "--binary", self.cluster.binary],
            env=self.cluster.environment, stdout=subprocess.PIPE)
        assert self.process.stdout.readline().startswith(b"Serving CSI")
        super().__init__(f"unix:{self.socket_path}")

    def kill(self):
        self.channel.close()  # Its next call could otherwise use the broken connection.
        self.process.kill()
        self.process.communicate()


def publish_volume(controller, node, volume_id, capability, directory):
    """Makes every call twice. Returns the target path. `directory`/staging must exist."""
    common = {"volume_id": volume_id, "volume_capability": capability}
    node_id = node.call("NodeGetInfo").node_id
    replies = [controller.call("ControllerPublishVolume", node_id=node_id, **common) for _ in range(2)]
    assert replies[0] == replies[1]
    common |= {"publish_context": replies[0].publish_context, "staging_target_path": f"{directory}/staging"}
    for _ in range(2):
        node.call("NodeStageVolume", **common)
        node.call("NodePublishVolume", target_path=f"{directory}/target", **common)
    return f"{directory}/target"


def unpublish_volume(controller, node, volume_id, directory):
    for _ in range(2):
        node.call("NodeUnpublishVolume", volume_id=volume_id, target_path=f"{directory}/target")
        node.call("NodeUnstageVolume", volume_id=volume_id, staging_target_path=f"{directory}/staging")
        controller.call("ControllerUnpublishVolume", volume_id=volume_id, node_id=node.call("NodeGetInfo").node_id)
