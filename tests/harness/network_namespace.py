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
def drop_matching_packets(hook, *matches):
    """`matches` are expressions of nftables. Call it only in a private namespace."""
    subprocess.run(["nft", f"add table inet link; add chain inet link {hook} {{ type filter hook {hook} priority 0; }}"
                    + "".join(f"; add rule inet link {hook} {match} drop" for match in matches)], check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete table inet link"], check=True)


def drop_packets(client):
    """Drops what the socket `client` sends."""
    # Linux assigns the same source port to connections with different destinations, so both ports must match.
    return drop_matching_packets("input", f"tcp sport {client.getsockname()[1]} tcp dport {client.getpeername()[1]}")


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
