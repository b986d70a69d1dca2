"""Fixtures that several integration tests share. A module may override them."""

import pytest

from harness import reserve_port
from harness.files import RETRY_OPTIONS, create_tree
from harness.mounts import WITHOUT_HANDLES, mount_in_pid_namespace


@pytest.fixture(scope="module")
def shared_cluster(create_module_cluster):
    return create_module_cluster(3)


@pytest.fixture
def metrics_address():
    return f"127.0.0.1:{reserve_port()}"


@pytest.fixture
def mounts(shared_cluster, metrics_address):
    """Two mounts of a new file tree. The first serves its metrics at `metrics_address`."""
    name = create_tree(shared_cluster)
    return [shared_cluster.mount(name, *RETRY_OPTIONS, *options)
            for options in (["--metrics-listen", metrics_address], [])]


@pytest.fixture(params=["privileged", "contained"])
def varied_mounts(request, shared_cluster):
    """Like `mounts`, and also with a first mount that can neither open file handles nor identify its callers."""
    if request.param == "privileged":
        yield request.getfixturevalue("mounts")
        return
    name = create_tree(shared_cluster)
    with mount_in_pid_namespace(shared_cluster, name, WITHOUT_HANDLES) as path:
        yield [path, shared_cluster.mount(name, *RETRY_OPTIONS)]
