# Opening a file without a durable write

**Removed before 0.6.0.** Commit 4d665263 has the code. [Why](#why-it-was-removed) is at the end.

## Problem

[Capabilities](file-capabilities.md) are keys of the tree, so each open of a closed file stored one. Opening, reading and closing ran at 43% of the rate of 0.4.0.

## Options

| option | result |
|---|---|
| Acquire the capability at its first use | Impossible: a page fault beyond the size, `splice` and an asynchronous read use the kernel's size without any request |
| Answer the open, and acquire in the background | Rejected: another client's change could return in between |
| Keep capabilities for longer after a close | It helps only files that are opened again, and a killed mount would block more of them |
| One stored grant for all files | A killed mount would block every extension in the tree for its session timeout, and a live one would get every update |
| Grants in the owner's memory alone | A new owner does not know whom to wait for |
| **One stored grant, narrowed by the owner's memory to the files that the mount has looked up** | **Chosen.** Losing that memory only widens the grant. A killed mount blocks all extensions only if the generation also changes before its session ends |

The grant lasts 50 ms, as an unused capability does, so a killed mount blocks about as many files as before, plus those that it has only examined with `stat`.

## Races that the design had to close

- A lookup names its file only in its reply, and a change can commit while that reply awaits the mirror. The owner then runs the lookup again. Sending
  every update while any lookup runs was rejected: a busy mount would get most of them.
- A late duplicate of the acquisition must not start an empty record for a grant that is in use. So a record starts only in the generation that ran the
  command, and only for a grant above all earlier ones.
- An update can overtake the reply of a lookup, when the mount has no entry in which to keep it. That file then takes its own grant.

The simulator's mounts use lookup grants. An owner that omits the updates of a grant without a record fails it within its first eight seeds.

## Measurements

All are from a 32-vCPU VM with a load average of 55 to 110, three nodes in tmpfs, and alternating bursts of 0.4 s. None was repeated on an idle machine.
One process opens, reads and closes random files of 2,048, with `FHV_POLLING=off`. No build in this table uses a profile.

| build | calls per second, median of 9 (range) | CPU µs per call: mount, owner, mirror |
|---|---|---|
| 0.4.0 | 3,162 (2,310–3,595) | 116, 112, 37 |
| A capability per open | 1,508 (1,160–1,695) | 194, 266, 110 |
| Lookup grants | 2,920 (1,578–3,045) | 127, 122, 44 |

Two later series gave 83% of 0.4.0's rate, and 89% with the [profile](profile-guided.md). By count, each 50 ms still costs up to four durable writes: the grant, the capabilities of the file that is open at its
end and of one that is opened before the next, and their release. A longer grant would save those, and let a killed mount block more files.

## What remains of `stat` and of creates

`stat` had measured 17% slower than in 0.4.0, in three runs of 1 s. It sends the same requests, and its CPU time is that of 0.4.0 within the noise: 144 and 158 against 141 µs
in one series and 159 against 151 in another, and with the profile 137 against 146, at 108% of the rate. So no added work explains those 17%. The wake-ups of an idle machine might.

A create with its write and `fsync` needs no added round trip, but stores a capability and deletes it 50 ms later. In µs of CPU per create of 16 processes, without the profile:

| job | 0.4.0: owner, mirror | 0.5.0 |
|---|---|---|
| Creates alone | 238, 108 | 324, 145 |
| After one unlink per process and burst | 274, 144 | 349, 170 |

The releases keep tombstones in the tree. While a copy has any, each new key costs two more index lookups on both nodes, which a tree with deletions paid in 0.4.0 too: that is the 36 µs between its
rows. A profile puts 12 µs more into reading the capability's key and 8 into the recall service; the rest is spread over storing that key and its tombstone.

| option | result |
|---|---|
| Cache the tombstone's absence between the prefetch and the apply (the commit "Cache the absence of a tombstone between a prefetch and its apply") | Removed: 327 and 153 µs against 315 and 158 |
| A fixed set of keys, each for many files, which are never deleted | Not built: a grant would rewrite up to thousands of others, and an empty tree would use its quota |
| Keep the holders in the inode's record | Not built: snapshots and clones drop capabilities by their key range |

## Why it was removed

The last row of the options has the flaw: a host that dies takes the owner's memory and a reading mount with it, which is no rare coincidence. Every write of a new file then
[waited 30 s](../bugs/fuse/dead_reader_and_failover_stop_all_appends.md), where 0.5.0 promises to delay only the changes that need the dead mount. An owner of 0.5
also [ignored the grant](../bugs/upgrades/old_owner_ignores_lookup_grant.md).

| option | result |
|---|---|
| Use the grant only once the common level is 0.6 | Built, and it passed the upgrade's script. It leaves the failover |
| A grant covers only the files that existed in its generation | Not built: it frees new files, but not an append to a log that the dead mount never saw |
| One grant per directory | Not built: the same, within a directory |
| The grant ends after a time | Rejected: a paused mount's kernel would serve an old size after an acknowledged change |
| Replicate the looked-up inodes | That is the durable write which the grant was to save |
| **Remove it** | **Chosen.** Opens are as fast as in 0.5.0 again |

The cost, in opens with a read of 4 KiB per second from one process, as the median and range of 7 alternating bursts of 0.4 s. The 32-core machine had a load average of 60.

| with the grants | without | 0.5.0 |
|---|---|---|
| 1,010 (272–2,043) | 444 (229–586) | 399 (177–587) |
