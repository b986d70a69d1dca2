"""An unprivileged node does not start once a root process has filled its default ext4 file system.

The blocks that the node releases from its reserve count towards those that ext4 reserves for root.
With --control, the file system is made with `-m 0`, as in tests/fault.
"""
from store_harness import (IS_CONTROL, MIB, Cluster, fill_disk, log_message, os, run_test, subprocess, time,
                           wait_until)

USER_ID = 65534


def test_full_file_system(directory):
    cluster = Cluster(directory, 4, ["--capacity", "400M"], has_orchestrator=False)
    image, file_system = f"{directory}/n0.raw", f"{directory}/data/n0"
    os.makedirs(file_system)
    subprocess.run(["truncate", "--size", "400M", image], check=True)
    subprocess.run(["mkfs.ext4", "-q", "-b", "4096", *(["-m", "0"] if IS_CONTROL else []), image], check=True)
    subprocess.run(["mount", "-o", "loop", image, file_system], check=True)
    subprocess.run(["chown", "-R", str(USER_ID), directory], check=True)
    cluster.command_prefixes["n0"] = ["setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups"]
    cluster.node_options["n0"] = []
    cluster.start_all()
    for name in ("first", "second"):
        cluster.create_volume(name, "32M", "n0", "n1")
        disk = cluster.open_disk(name)
        fill_disk(disk, 0, 32)
        disk.shutdown()
    time.sleep(3)

    for _ in range(3):
        subprocess.run(f"cat /dev/zero >> {file_system}/other; sync -f {file_system}", shell=True, capture_output=True)
    time.sleep(2)
    for attempt in range(3):
        cluster.stop_process("n0")
        cluster.start_node("n0")
        is_running = wait_until(lambda: cluster.list_nodes()["n0"]["reachable"], 5)
        log_message(f"start {attempt}: exit status {cluster.processes['n0'].poll()};",
                    cluster.read_log("n0").splitlines()[-1])
        if is_running:
            break
    log_message("size of the reserve:", os.path.getsize(f"{file_system}/store/reserve") / MIB, "MiB")
    return not is_running


run_test(test_full_file_system)
