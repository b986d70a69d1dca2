"""A mount without CAP_DAC_READ_SEARCH reaches its own files through a reserved directory, which the kernel caches."""

import os
import threading
import time

import pytest

from harness.files import create_tree
from harness.mounts import WITHOUT_HANDLES, get_cached_mode_and_size, mount_in_pid_namespace

pytestmark = pytest.mark.root


def test_truncations_reach_the_kernel_after_evictions_have_overlapped_a_lookup(shared_cluster):
    """Recent kernels discard the attributes of such a lookup, and fetch them again."""
    def open_renamed_file(name):
        """Closing the descriptor evicts its inode."""
        (other / name).touch()
        descriptor = os.open(contained / name, os.O_PATH)
        (other / name).rename(other / f"{name}.old")
        assert not (contained / name).exists()
        return descriptor

    def close_gradually(descriptors):
        for descriptor in descriptors:
            os.close(descriptor)
            time.sleep(0.00002)

    def truncate_and_check(descriptors):
        (other / "file").write_bytes(bytes(8192))
        with (contained / "file").open("rb") as reader:
            closer = threading.Thread(target=close_gradually, args=[descriptors])
            closer.start()
            os.truncate(other / "file", 1)
            closer.join()
            assert get_cached_mode_and_size(reader.fileno())[1] == 1

    name = create_tree(shared_cluster)
    other = shared_cluster.mount(name)
    with mount_in_pid_namespace(shared_cluster, name, WITHOUT_HANDLES) as contained:
        for round_index in range(8):
            truncate_and_check([open_renamed_file(f"{round_index}-{index}") for index in range(100)])
            truncate_and_check([])
