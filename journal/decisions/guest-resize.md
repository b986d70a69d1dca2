# A resize that reaches a running guest

**Problem.** NBD states an export's size only in the handshake. `nbd_co_truncate` in QEMU's `block/nbd.c` refuses any size
above that one with "Cannot grow NBD nodes", which the test shows with QEMU 7.2. The protocol's resize extension is
experimental, and that function does not use it. The libvirt recipe passed the disk on QEMU's command line, to set
`reconnect-delay`, which libvirt 9.0 drops; libvirt then knew of no disk.

| option | result |
|---|---|
| The gateway closes the connections of a volume that has grown | Not built. A client without `reconnect-delay` would get I/O errors. QEMU also reconnects only for a request, so `block_resize` still fails on an idle guest; a patch series on the QEMU list describes this. |
| An emulator wrapper that adds `reconnect-delay` | Not built. It misses hot-plugged disks, and does nothing for the size. |
| Replace the NBD node below the raw node: `blockdev-add`, `blockdev-reopen`, `blockdev-del`, then `block_resize` (chosen) | Needs nothing from the gateway or the guest, and can set `reconnect-delay` on libvirt 9.0 too. |

libvirt addresses nodes by name, so the replacement is done twice, the second time under the original name. Afterwards
`blkdeviotune`, `blockresize`, `domblkinfo` and `backup-begin` work with libvirt 9.0, and the guest writes through a
restart of the gateway. QEMU does not report a node's `discard` option, so the script always sets `unmap`.

With `error_policy='stop'`, a guest on which the script was not run is paused by a gateway's restart and sees no error.
