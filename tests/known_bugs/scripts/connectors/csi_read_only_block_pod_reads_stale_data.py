"""A pod with a read-only raw disk keeps reading data that a pod on the same host has overwritten and synced.

Promise: docs/runbooks/kubernetes.md: a disk supports ReadWriteOnce with volumeMode Block, which several pods of one
    host can share. A read that follows an acknowledged write returns it.
Trigger: one claim is published writable to one pod, and with `readonly: true` to another on the same host. Both paths
    stay open, as the kubelet keeps them with a loop device. The reader does not use O_DIRECT. Control: both are
    writable.
Effect: the reader gets the old content after the writer's fsync, also when it opens the path again.
Cause: integrations/csi/fhv_csi/node.py maps a second kernel device for the reader, which has its own page
    cache.
"""

from connector_common import IS_CONTROL, MIB, run_script, start_cluster, start_csi_driver, start_csi_host
from fhv_csi.protocol import AccessMode

RAW = {"block": {}, "access_mode": {"mode": AccessMode.SINGLE_NODE_WRITER}}
WRITE_BLOCK = "printf {} | dd of=/run/writer bs=4k conv=sync,fsync status=none"
READ_BLOCK = "dd if=/run/reader bs=4k count=1 status=none | tr -d '\\0'"


def check_promise():
    with start_cluster() as cluster, start_csi_host(cluster, "a") as host:
        controller = start_csi_driver(cluster)
        volume_id = controller.call(
            "CreateVolume", name="pvc-1", volume_capabilities=[RAW], capacity_range={"required_bytes": 16 * MIB}
        ).volume.volume_id
        reply = controller.call("ControllerPublishVolume", volume_id=volume_id, node_id="csi/a", volume_capability=RAW)
        fields = {
            "volume_id": volume_id,
            "volume_capability": RAW,
            "publish_context": reply.publish_context,
            "staging_target_path": "/run/staging",
        }
        host.run("mkdir /run/staging")
        host.csi.call("NodeStageVolume", **fields)
        host.csi.call("NodePublishVolume", target_path="/run/writer", **fields)
        status = host.csi.try_call("NodePublishVolume", target_path="/run/reader", readonly=not IS_CONTROL, **fields)
        if status != "OK":
            assert not IS_CONTROL, status
            return True, f"NodePublishVolume refused the second pod: {status}"
        host.run(WRITE_BLOCK.format("old"))
        host.run("exec 3</run/writer 4</run/reader; sleep 600 >/dev/null 2>&1 &")
        assert host.run(READ_BLOCK) == "old"
        host.run(WRITE_BLOCK.format("new") + "; sleep 5")
        content = host.run(READ_BLOCK)
    return content == "new", f"expected the reader to get 'new' 5 s after the writer's fsync; it got {content!r}"


run_script(check_promise)
