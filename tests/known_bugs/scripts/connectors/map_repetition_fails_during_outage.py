"""Repeating `fhv map` while the disk is unavailable waits for --retry-timeout and fails, instead of printing the
device.

Promise: docs/reference/map.md: "Repeating `fhv map` prints the existing device" (MAP-1), unless it is fenced. 0.5.0
    does so.
Trigger: a mapped disk has both copies down, and `fhv map` is repeated. Control: the copies run.
Effect: Proxmox's activate_volume and every NodePublishVolume of a staged disk, even a repeated one, run this command
    with a timeout of 10 minutes.
Cause: run_map (src/cli/map_command.cpp) returns every error of map::check_mapping, which must open the disk.
"""

import time

from connector_common import IS_CONTROL, run_script, start_client_host, start_cluster

COMMAND = "fhv map disk --retry-timeout 8s"


def check_promise():
    with start_cluster() as cluster:
        volume = cluster.create_volume("disk", size="16M")
        with start_client_host(cluster) as host:
            device = host.run(COMMAND)
            for role in () if IS_CONTROL else ("owner", "mirror"):
                cluster.kill(volume[role])
            start_time = time.monotonic()
            output = host.run(COMMAND, expected_status=None)
            duration = time.monotonic() - start_time
    return output == device, f"expected {device!r}; after {duration:.1f} s the command printed {output!r}"


run_script(check_promise)
