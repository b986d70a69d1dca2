"""FIL-4: copy_file_range ends at the size from before another mount's append.

--control: the same mount appends.
"""

import os

from mount_harness import Cluster, run_test


def test_k8(scratch_directory, is_control):
    cluster = Cluster(scratch_directory / "cluster")
    cluster.run_command("volume", "create", "tree", "--kind", "file")
    paths = [cluster.mount_tree("tree")[0] / "file" for _ in range(2)]
    paths[0].write_bytes(b"first")
    source, target = os.open(paths[0], os.O_RDONLY), os.open(paths[0].with_name("copy"), os.O_WRONLY | os.O_CREAT)
    with paths[0 if is_control else 1].open("ab") as file:
        file.write(b"later")
    size = sum(iter(lambda: os.copy_file_range(source, target, 100), 0))
    print(f"{size} bytes were copied; expected 10")
    return size != 10


run_test(test_k8)
