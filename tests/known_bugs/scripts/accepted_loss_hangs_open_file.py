"""DSK-7, FIL-4: after `accept-loss`, a mount keeps the lost size of a file, and its attribute probe never ends.

--control: the file's last append precedes the disk images, so the loss does not include it.
"""

import os
import shutil
import signal
import time

from mount_harness import Cluster, abort_mount, run_test, start_child, wait_until


def get_volume(cluster):
    return next(volume for volume in cluster.run_json("scan", check=False)["volumes"] if volume["name"] == "tree")


def restart_nodes(cluster, names, change_directory):
    nodes = [node for node in cluster.run_json("cluster", "ps")["nodes"] if node["name"] in names]
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        for node in nodes:
            os.kill(node["pid"], signal_number)
    time.sleep(0.5)
    for node in nodes:
        change_directory(node["data_directory"], cluster.directory.parent / node["name"])
    for name in names:
        cluster.run_command("cluster", "start", name)


def restore_image(data_directory, image_directory):
    shutil.rmtree(data_directory)
    shutil.move(image_directory, data_directory)


def run_check(description, function, expected):
    """Returns True if function() returns `expected` within 8 s."""
    def compare_result():
        result = function()
        print(f"{description}: {result}; expected {expected}")
        os._exit(result != expected)

    process_id, deadline = start_child(compare_result), time.monotonic() + 8
    while time.monotonic() < deadline:
        finished_id, status = os.waitpid(process_id, os.WNOHANG)
        if finished_id:
            return status == 0
        time.sleep(0.05)
    os.kill(process_id, signal.SIGKILL)
    time.sleep(1)
    print(f"{description}: no result after 8 s; ended by SIGKILL: {os.waitpid(process_id, os.WNOHANG)[0] != 0}")
    return False


def test_accepted_loss(scratch_directory, is_control):
    cluster = Cluster(scratch_directory / "cluster")
    cluster.run_command("volume", "create", "tree", "--kind", "file")
    mount_point, _ = cluster.mount_tree("tree", "--retry-timeout", "60s")
    path = mount_point / "log"
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    os.write(descriptor, b"a" * 100)
    volume = get_volume(cluster)
    names = (volume["owner"], volume["mirror"])
    restart_nodes(cluster, names, shutil.copytree)
    (mount_point / "other").write_text("lost")
    if not is_control:
        os.write(descriptor, b"b" * 100)
    os.stat(path)
    # A new generation tells the witness the committed sequence.
    wait_until(lambda: cluster.run_command("volume", "limit", "tree", "--iops", "10000", check=False).returncode == 0,
               "the new generation")
    restart_nodes(cluster, names, restore_image)
    wait_until(lambda: get_volume(cluster)["lost_writes"] > 0, "the detection of the loss")
    cluster.run_command("volume", "accept-loss", "tree")
    print(f"read returns {len(path.read_bytes())} bytes")
    results = [run_check("lseek(SEEK_END)", lambda: os.lseek(os.open(path, os.O_RDONLY), 0, os.SEEK_END), 100),
               run_check("stat", lambda: os.stat(path).st_size, 100)]
    abort_mount(mount_point)
    return not all(results)


run_test(test_accepted_loss)
