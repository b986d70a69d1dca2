"""Drives real fhv processes through the command line. The fixtures are in tests/conftest.py."""

from harness.cluster import Cluster
from harness.environment import BINARY, BUILD_DIRECTORY, REPOSITORY, reserve_port, wait_until
from harness.gateway import Gateway, Mount

__all__ = ["BINARY", "BUILD_DIRECTORY", "REPOSITORY", "Cluster", "Gateway", "Mount", "reserve_port", "wait_until"]
