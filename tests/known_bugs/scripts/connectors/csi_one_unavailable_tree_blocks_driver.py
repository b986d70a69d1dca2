"""Usage queries for one unavailable tree take all threads of the CSI driver, which then serves no other volume.

Promise: docs/runbooks/kubernetes.md: the driver provides volumes "with snapshots, clones, online expansion and usage".
    The outage of one volume must not stop those of other volumes, here including the controller calls of the whole
    cluster.
Trigger: a published tree is unavailable. The kubelet asks NodeGetVolumeStats for each pod's mount every minute, and
    gives up after two, while each call keeps its thread for --retry-timeout (10 minutes). About 20 pods of one host
    thus reach 64 calls; the script makes 70 at once, with a short deadline. Control: it makes 10.
Effect: ControllerPublishVolume for a healthy disk gets no answer until the tree returns.
Cause: integrations/csi/fhv_csi/server.py and 107 run these calls without a limit in the one pool of 64 threads,
    and node.py blocks in the mount.
"""

import subprocess

from connector_common import IS_CONTROL, MIB, run_script, start_cluster, start_csi_driver
from fhv_csi.protocol import AccessMode

SHARED = {"mount": {}, "access_mode": {"mode": AccessMode.MULTI_NODE_MULTI_WRITER}}
RAW = {"block": {}, "access_mode": {"mode": AccessMode.SINGLE_NODE_WRITER}}


def check_promise():
    with start_cluster() as cluster:
        driver = start_csi_driver(cluster)
        tree, disk = (
            driver.call(
                "CreateVolume", name=name, volume_capabilities=[capability], capacity_range={"required_bytes": 16 * MIB}
            ).volume.volume_id
            for name, capability in [("pvc-1", SHARED), ("pvc-2", RAW)]
        )
        staging_path, target_path = cluster.root / "staging", cluster.root / "target"
        staging_path.mkdir()
        fields = {"volume_id": tree, "volume_capability": SHARED, "staging_target_path": str(staging_path)}
        driver.call("NodeStageVolume", **fields)
        driver.call("NodePublishVolume", target_path=str(target_path), **fields)

        def send_verb(verb):
            volume = cluster.get_volume(tree)
            cluster.run("verb", verb, tree, "--node", volume["owner"], "--generation", volume["generation"])

        send_verb("detach")
        for _ in range(1 if IS_CONTROL else 7):
            for call in [
                driver.start_call("NodeGetVolumeStats", timeout=3, volume_id=tree, volume_path=str(target_path))
                for _ in range(10)
            ]:
                call.exception()
        status = driver.try_call(
            "ControllerPublishVolume", timeout=30, volume_id=disk, node_id="csi/a", volume_capability=RAW
        )
        send_verb("attach")
        driver.process.kill()
        subprocess.run(["umount", "--lazy", target_path, staging_path])
    return (
        status == "OK",
        f"expected ControllerPublishVolume of a healthy disk to succeed within 30 s; it gave {status!r}",
    )


run_script(check_promise, downloads=[])
