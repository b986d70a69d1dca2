"""An interrupted `fhv unmap` of a device in use removes it at its next close, and its path then leads to another
disk.

Promise: docs/reference/map.md: "`fhv unmap` ... refuses a device that is mounted, is open or has no server".
Trigger: `fhv unmap` of a mounted device gets SIGINT during its wait of 2 s. Later the file system is unmounted, as for
    a check, and another disk is mapped. Control: `fhv unmap` runs to its refusal.
Effect: the `umount` silently unmaps the disk. The next `fhv map` reuses the number, so the old path, and Proxmox's link
    to it, reach the other disk.
Cause: src/cli/map_command.cpp sets NBD_CFLAG_DISCONNECT_ON_CLOSE, and only that process clears it.
"""

from connector_common import IS_CONTROL, run_script, start_client_host, start_cluster

# The wait begins once the command has closed the device and polls with nanosleep.
INTERRUPT_UNMAP = """
env --default-signal=INT fhv unmap first &
until grep -qs nanosleep /proc/$!/wchan || ! grep -qs '^State:.[RSD]' /proc/$!/status; do :; done
kill -INT $! || true
wait $!
"""


def check_promise():
    with start_cluster() as cluster:
        for name in ("first", "second"):
            cluster.create_volume(name, size="32M")
        with start_client_host(cluster) as host:
            device = host.run("fhv map first --retry-timeout 60s")
            host.run(f"mkfs.ext4 -q {device}; mount {device} /mnt")
            print("fhv unmap:", host.run("fhv unmap first" if IS_CONTROL else INTERRUPT_UNMAP, expected_status=None))
            host.run("sleep 5; echo data >/mnt/file; umount /mnt; sleep 1")
            other_device = host.run("fhv map second --retry-timeout 60s")
    return other_device != device, f"expected 'first' to stay mapped as {device}; 'second' was mapped as {other_device}"


run_script(check_promise)
