"""OWN-9, DSK-10: if the owner crashes just after a large write and the witness is full, even reads stop.

Another program fills the witness's file system. Neither the owner nor the writer's gateway, which crashes with it, has
reported the commit to the witness. --control omits the large write.
"""

import contextlib
import subprocess
import time

from fhv_cluster import MIB, Cluster, NbdClient, run_main

RESUME_TIMEOUT = 40


def fill_file_system(path):
    with contextlib.suppress(OSError), open(path, "wb", buffering=0) as file:
        while True:
            file.write(bytes(MIB))


def observe_failover(cluster, mount_point, is_control):
    cluster.run_command("volume", "create", "disk", "--kind", "block", "--size", "64M", "--owner", "n0",
                        "--mirror", "n1")
    gateway = cluster.add_gateway("gateway", "--retry-timeout", f"{RESUME_TIMEOUT}s")
    writer = NbdClient(cluster.add_gateway("writer", "--retry-timeout", f"{RESUME_TIMEOUT}s"), "disk")
    writer.write_data(0, b"a" * 4096)
    fill_file_system(mount_point / "filler")
    time.sleep(6)
    cluster.set_partitions([("n0", "n2")])
    if not is_control:
        assert writer.write_data(MIB, b"b" * (8 * MIB)) == 0
    cluster.kill_process("writer")
    cluster.kill_process("n0")
    start_time = time.monotonic()
    try:
        data = NbdClient(gateway, "disk").read_data(0, 4)
        print(f"the read returned {data!r} after {time.monotonic() - start_time:.2f} s")
        return False
    except OSError as error:
        print(f"no read after {time.monotonic() - start_time:.0f} s: {error}")
        print(cluster.run_command("status").stdout)
        return True


def run_scenario(is_control):
    with Cluster(3) as cluster:
        cluster.kill_process("n2")
        mount_point = cluster.root / "n2"
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1G", "none", mount_point], check=True)
        try:
            cluster.arguments["n2"] = ("node", "run", "--name", "n2", "--data-directory", mount_point / "data")
            cluster.start_process("n2")
            return observe_failover(cluster, mount_point, is_control)
        finally:
            cluster.kill_process("n2")
            subprocess.run(["umount", "--lazy", mount_point], check=True)


run_main(run_scenario)
