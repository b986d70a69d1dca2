"""Fixtures that several integration tests share. A module may override them."""

import pytest

from harness import reserve_port
from harness.files import RETRY_OPTIONS, create_tree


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
