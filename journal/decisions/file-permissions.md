# File trees: the kernel's permission checks without a cache

**Problem.** Without `default_permissions`, `fuse_permission` allows whatever sends no request of its own: an inotify watch,
a step through `..`, the open of a FIFO. A lookup that the owner denied also made Linux 6.1 drop the entry for every user,
with its submounts. `tests/integration/test_file_permissions.py` shows each at 8336441.

With the option and no attribute timeout, the kernel sends a getattr before every check: for each directory of a path, again
for a directory that the call changes, and for the file that it opens. Lookups now run as root, since the kernel has checked.

## Options for the added round trips

A reply may be reused only by a request of the same system call, and requests do not name their call.

| option | result |
|---|---|
| An attribute timeout of one tick | Rejected: `stat` uses the same attributes, which breaks P3 |
| Answer a directory's getattr from the lookup just before it | Rejected: `readlink`, `mkdir` and an `O_PATH` open can end after that lookup, and an `fstat` can follow. Directories nearly always have references |
| Answer a lookup from a cache if the directory's change time is the same | Rejected: the kernel checks sticky directories and `chmod` against the owner in that reply |
| Let the getattr fetch the entries that will probably be looked up | **Chosen.** The kernel checks the search permission right before each lookup, so the reuse is exact whatever the guess |
| Return the tree's version with the getattr, and keep every lookup's result with its version | **Chosen**, and it holds the fetched entries too. It is as exact, and covers any order of names, but only while nothing in the tree changes. Session renewals do not count |
| Take that name from the caller's memory | Not built. It would cover first visits in random order too, but the read can wait for this mount, so it needs a thread and two wake-ups per component |
| Reuse the lookup for the getattr of an open, as for a `stat`; and the reply to a create for the getattr that always follows | **Chosen** |

## Figures

One process, per second, as the median of seven alternating bursts of 0.15 s, on a 32-core VM with a load average of 33 to 48.
The quartiles are 10 to 40% from the median, so only the rows of `stat` and `open` show real differences.

| job | 8336441 | the option alone | with prediction | with reuse | both, and `RWF_APPEND` inspection |
|---|---|---|---|---|---|
| `stat` of random names in an open directory | 6,412 | 3,686 | 3,788 | 3,344 | 3,585 |
| the same by a path of four names | 1,890 | 1,042 | 1,272 | 1,102 | 1,213 |
| `stat` in listing order | 5,247 | 3,418 | 4,712 | 3,069 | 4,111 |
| open, read, close | 2,729 | 1,792 | 1,678 | 1,877 | 1,824 |
| create, write, fsync | 501 | 341 | 390 | 387 | 437 |
| untar, entries | 166 | 165 | 180 | 149 | 136 |
| 4 KiB overwrite | 1,023 | 1,015 | 1,010 | 1,331 | 1,289 |

The versioned cache came later. Eleven bursts, at a load average of 29 to 46, with quartiles as wide. Nothing wrote to the
tree during the first four jobs, and their names repeat, which is the cache's best case; the previous column is its worst.

| job | 8336441 | the option alone | without the cache | with it |
|---|---|---|---|---|
| `stat` of random names in an open directory | 4,011 | 2,686 | 2,298 | 2,937 |
| the same by a path of four names | 1,421 | 640 | 995 | 1,211 |
| `stat` in listing order | 4,383 | 2,795 | 3,663 | 2,882 |
| open, read, close | 2,271 | 1,432 | 1,453 | 2,196 |
| create, write, fsync | 264 | 205 | 230 | 255 |
| untar, entries | 107 | 92 | 97 | 102 |
| 4 KiB overwrite | 807 | 902 | 791 | 797 |

Three alternating runs of `bench/io --nodes 3 --duration 2s --data-size 512M`, at a load average of 49, per second:

| job | 8336441 | edc8669 |
|---|---|---|
| `file_stat_1` | 4,203, 4,013, 5,673 | 4,723, 3,012, 3,165 |
| `file_stat_16` | 16,993, 12,546, 18,757 | 11,780, 15,322, 6,601 |
| `file_create_fsync_1` | 355, 284, 613 | 238, 240, 65 |
| `file_untar` | 191, 111, 235 | 139, 223, 73 |
| `file_write_4k_shared_16` | 5,159, 8,004, 4,553 | 6,005, 15,292, 3,157 |

The medians of the first four are 25 to 33% lower, but runs of one binary differ by more. No idle machine was measured.

What remains is one more exchange with the kernel per directory, which the option makes unavoidable, and one read for each
directory that a call changes.

## The set-group-ID bit

A write carries no supplementary groups, because reading them from `/proc` is slow. The owner now refuses the rare write
that depends on them, and the mount sends it again with the groups.
