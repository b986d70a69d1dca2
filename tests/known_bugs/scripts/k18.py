"""P5: without --retry-timeout, a page fault waits for a detached volume instead of failing.

With --control, the request is a read(2), which is refused.
"""

import subprocess
import sys
import time

from fhv_cluster import Cluster, run_main, wait_until

READER_PROGRAM = """
import mmap, os, sys
descriptor = os.open(sys.argv[1], os.O_RDONLY)
mapping = mmap.mmap(descriptor, 4096, prot=mmap.PROT_READ)
print("mapped", flush=True)
input()
print(mapping[:4] if sys.argv[2] == "fault" else os.read(descriptor, 4))
"""


def send_verb(cluster, verb, name):
    volume = cluster.get_volume(name)
    cluster.run_command("verb", verb, name, "--node", volume["owner"], "--generation", volume["generation"])


def is_file_request_queued(cluster, is_control):
    cluster.run_command("volume", "create", "tree", "--kind", "file", "--size", "64M")
    for name in ("writer", "reader"):
        (cluster.root / name).mkdir()
        cluster.add_process(name, None, "mount", "tree", cluster.root / name)
        wait_until((cluster.root / name).is_mount, f"the mount {name}")
    try:
        (cluster.root / "writer/file").write_bytes(b"data" * 1024)
        reader = subprocess.Popen(
            [sys.executable, "-c", READER_PROGRAM, cluster.root / "reader/file", "read" if is_control else "fault"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            bufsize=0,
        )
        assert reader.stdout.readline() == b"mapped\n"
        send_verb(cluster, "detach", "tree")
        reader.stdin.write(b"\n")
        time.sleep(3)
        is_waiting = reader.poll() is None
        send_verb(cluster, "attach", "tree")
        output = reader.communicate(timeout=60)[0].decode().splitlines()[-1]
        print(f"the file request {'waited for the attach' if is_waiting else 'ended at once'}: {output}")
        return is_waiting and reader.returncode == 0
    finally:
        subprocess.run(["umount", "--lazy", cluster.root / "writer", cluster.root / "reader"], check=True)


def run_scenario(is_control):
    with Cluster(3) as cluster:
        return is_file_request_queued(cluster, is_control)


run_main(run_scenario)
