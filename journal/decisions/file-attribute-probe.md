# File trees: making the kernel apply a truncation or a chmod

This is the design of 0.4. [file-capabilities.md](file-capabilities.md) says when and how 0.5 uses the probe.

**Problem.** `FUSE_NOTIFY_STORE` raises the kernel's size, but only a reply lowers it or changes the mode and owner.
`fuse_change_attributes` ignores a reply if the inode's `attr_version` has changed since the request began, as it does with
every write, notification and applied reply. The mount could not see whether a reply had counted. Each rule that chose
between a notification and a reply therefore repaired one load and broke another.

The sources that were read are `fs/fuse/` of Debian's 6.12.124, and in part of 6.1.197. The tests ran on 6.18.

| option | result |
|---|---|
| Reply `ESTALE` until the change has been applied | Rejected: the mount cannot tell when to stop, and `lseek` is not repeated |
| Refuse other clients' changes to a mapped file | Rejected: the mount sees no `mmap`, and the owner does not know who has a file open |
| Look the inode up under a reserved name | Rejected: the lookup takes the directory's lock, whose holder can be waiting for the result |
| A thread of the mount opens the inode by its handle, and calls `statx` until the cached attributes are the fetched ones | **Chosen** (`AttributeProbe`) |

`AT_STATX_DONT_SYNC` shows the kernel's copy, so the probe has evidence, and repeats an ignored reply. Replies to the inode's
stats, lookups, locks and writes wait meanwhile. The probe takes no inode lock, so it works under that of `lseek` or a write.
It runs only after a truncation or a change of permissions by another client, or after another client's growth of a mapped
file that this mount has just truncated.

A setattr's reply is never ignored, so a delayed one restores an old size, and drops the mapped stores beyond it. Its thread
holds the inode's lock until then. A second kind of probe waits for that lock, by removing an unsupported extended attribute.

A thread that waits for a FUSE reply cannot be killed. The probe has a descriptor table of its own, so the end of the other
threads closes `/dev/fuse`, which ends that wait.

**Cost.** A short-lived thread and two round trips for the first call that sees such a change. That call also waits for a
truncation, `fallocate` or `copy_file_range` that is resizing the file on the same mount. The next such call waits
for the probe in its getxattr; without that, a loop of `fallocate` starved `fstat`. Mounts without `CAP_DAC_READ_SEARCH`
reach the inode only through a caller's descriptor: [stale_attributes_without_probe.md](../bugs/fuse/stale_attributes_without_probe.md).
