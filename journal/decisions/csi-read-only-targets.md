# A read-only raw target shares the writable device

## Problem

A pod with `readOnly` got a second kernel device, whose page cache missed the writes of another pod on its host.

CSI lets a driver answer a second publication of a single-node volume with `FAILED_PRECONDITION`, with equal arguments too. But Kubernetes lets the pods of one host share a
`ReadWriteOnce` claim. The kubelet publishes it once for each pod, with the volume's first access mode and that pod's `readOnly` (`pkg/volume/csi/csi_block.go`). Both orders of the two pods are valid, and
release 0.5 accepted them.

## Options

| option | outcome |
|---|---|
| Refuse the second kind of target | The first fix. The second pod never starts |
| Invalidate the reader's cache after each write | The kernel skips the pages that are mapped or being read |
| A read-only loop device on the writable one | It has its own page cache too |
| A read-only bind mount of the writable device | It does not prevent writes through the target, which CSI requires |
| An immutable device node | Its error is `EPERM`. The kubelet runs `losetup` on each target, which falls back to reading only after `EACCES` or `EROFS` |
| An id-mapped mount | It needs Linux 5.12, and 6.3 for tmpfs |
| A node whose owner is the invalid id 4294967295 | Chosen. It has the device's number, and so its page cache. Opening it for writing fails with `EACCES`, also for root |

`chown` cannot set that owner, so `debugfs` creates the node in an image of 128 KiB. A container runtime creates a node of its own from the target's number, and the kubelet
grants only `r` for it (`makeBlockVolumes`). That was read in the kubelet's source, and not run.

## Cost

Each such target has a loop device. A privileged container can now write through its own node; before, it had to open the host's writable device.
Targets with different access modes on one host would still need two devices, and are refused. A kubelet does not send those for one persistent volume.
