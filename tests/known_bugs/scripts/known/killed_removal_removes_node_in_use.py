"""An interrupted `cluster remove-node` takes effect at the next unrelated change, when the node holds data again.

Promise: INS-5. install.md: "`remove-node` refuses a node that cannot be erased".
Trigger: n4 is drained, and `remove-node n4` is killed (strace sends SIGKILL at its Nth send; the script tries each N).
    Every inventory still lists n4. The operator uncordons it and places a volume on it, and later runs `add-node` for
    another disk. The control does not run `remove-node`.
Effect: `add-node` exits 0 and removes n4, which owns a volume, from every inventory.
Cause: a ballot adopts an accepted edit without its check (src/fleet/inventory_editor.cpp), and neither an uncordon
    nor a new role withdraws that edit.
"""

import shutil

import subprocess
import time

from known_common import IS_CONTROL, clusters, describe_result, run_script

SEND_CALLS = "sendmsg,sendto,writev"


def start_separate_nodes():
    """Each node has a cluster directory of its own, as on real hosts."""
    from harness import Cluster, reserve_port, wait_until
    from harness.environment import accepts_connections

    clusters.append(cluster := Cluster())
    cluster.run("cluster", "init")
    ports = {f"n{index}": reserve_port() for index in range(5)}
    for name, port in ports.items():
        cluster.run("cluster", "add-node", name, "--address", f"127.0.0.1:{port}", "--rack", name, "--host", name)
    for name, port in ports.items():
        shutil.copytree(cluster.directory, cluster.root / name, ignore=shutil.ignore_patterns("logs"))
        log = (cluster.log_directory / f"{name}.log").open("w")
        cluster.spawn(
            "node",
            "run",
            "--name",
            name,
            "--cluster",
            cluster.root / name,
            "--data-directory",
            cluster.root / f"{name}-data",
            stdout=log,
            stderr=log,
        )
        wait_until(lambda: accepts_connections("127.0.0.1", port), f"the start of {name}")
    return cluster


def check_promise():
    cluster = start_separate_nodes()
    cluster.run("cluster", "publish")
    spare_address = "127.0.0.1:7400"

    def is_listed():
        return "n4" in [node["name"] for node in cluster.run_json("node", "list")["nodes"]]

    for send_count in range(1, 7 if IS_CONTROL else 400, 3):
        cluster.run("drain", "--node", "n4")
        if not IS_CONTROL:
            subprocess.run(
                [
                    "strace",
                    "-f",
                    "-o",
                    "/dev/null",
                    "-e",
                    f"trace={SEND_CALLS}",
                    "-e",
                    f"inject={SEND_CALLS}:signal=KILL:when={send_count}",
                    cluster.binary,
                    "cluster",
                    "remove-node",
                    "n4",
                ],
                env=cluster.environment,
                capture_output=True,
            )
        time.sleep(0.2)
        if (
            not is_listed()
            or cluster.run("node", "uncordon", "n4", expected_status=None).returncode != 0
            or not is_listed()
        ):
            break
        cluster.create_volume("disk", size="16M", owner="n4")
        result = cluster.run(
            "cluster", "add-node", "spare", "--address", spare_address, "--rack", "n0", expected_status=None
        )
        if not is_listed():
            return (
                False,
                (
                    f"expected n4, which owns a volume, to stay; after a removal that was killed at send {send_count}, "
                    f"an add-node removed it, with {describe_result(result)}"
                ),
            )
        cluster.run("cluster", "remove-node", "spare", "--force", expected_status=None)
        cluster.run("volume", "delete", "disk")
    return True, f"expected no removal of a node with roles, and saw none in kills up to send {send_count}"


run_script(check_promise)
