"""A private network namespace for one thread and the processes that it starts."""

import contextlib
import ctypes
import os
import subprocess

CLONE_NEWNET = 0x40000000
LIBC = ctypes.CDLL(None, use_errno=True)


def check_result(result):
    if result != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


@contextlib.contextmanager
def enter_network_namespace():
    """The namespace has only a loopback interface. Needs root."""
    with open("/proc/thread-self/ns/net", "rb") as original_namespace:
        check_result(LIBC.unshare(CLONE_NEWNET))
        try:
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            yield
        finally:
            check_result(LIBC.setns(original_namespace.fileno(), CLONE_NEWNET))
