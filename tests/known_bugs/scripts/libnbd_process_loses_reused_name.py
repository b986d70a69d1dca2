"""A running libnbd program that has closed a disk with nbd_close gets EIO from every later volume of that name.

With --reset, the operator follows the refusal of a restore, and the program gets EPERM from the restored disk.
With --control the program calls nbd_shutdown before nbd_close.
"""

import sys
import time

import nbd
from gateway_harness import log_message, run_script


def try_write(uri, sends_disconnect):
    handle = nbd.NBD()
    handle.connect_uri(uri)
    try:
        handle.pwrite(b"x" * 4096, 0)
        return True
    except nbd.Error as error:
        log_message(f"pwrite failed with {error.errno}")
        return False
    finally:
        if sends_disconnect:
            handle.shutdown()
        del handle
        time.sleep(1.5)


def run_scenario(cluster, is_control):
    cluster.start_nodes(3)
    cluster.run_command("volume", "create", "disk", "--kind", "block", "--size", "16M")
    cluster.start_unix_gateway()
    uri = f"nbd+unix:///disk?socket={cluster.socket_path}"
    if not try_write(uri, is_control):
        raise RuntimeError("the first write failed")
    if "--reset" in sys.argv:
        cluster.run_command("snapshot", "create", "disk@first")
        if not cluster.try_command("snapshot", "restore", "disk@first"):
            cluster.run_command("attachment", "reset", "disk")
            cluster.run_command("snapshot", "restore", "disk@first")
    else:
        if not cluster.try_command("volume", "delete", "disk"):
            cluster.run_command("volume", "delete", "disk", "--force")
        cluster.run_command("volume", "create", "disk", "--kind", "block", "--size", "16M")
    return not any(try_write(uri, is_control) for _ in range(3))


run_script(run_scenario)
