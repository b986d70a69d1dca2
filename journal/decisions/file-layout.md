# File trees: keys, cookies and small files

**Inode numbers** are the sequence of the creating mutation plus one. They need no counter key and are never reused, so an
NFS handle needs no generation number.

**Directory cookies.** A listing of a million entries must resume from a 64-bit number while entries come and go. A hash
of the name needs one key per entry, but has collisions, and scatters the inode reads of READDIRPLUS. A counter per
directory needs a second key per entry, from the cookie to the name. The counter was chosen for being exact; the hash was
not built. A rename within a directory keeps its cookie, or a program that renames each entry that it reads would never
finish. The cost is 142 bytes of keys and values per empty file, measured on a million of them.

**Small files** are stored in a key, or as extents like large ones. Both were built (the second is `kMaxInlineSize = 0`)
and timed alternately with `bench/io`, on 4 KiB files, on a 32-core machine that other load kept at a load average of 60
to 85:

| Job | In a key | As extents |
|---|---|---|
| open, read, close; one process; per second | 2,979, 3,469, 3,446 | 707, 1,625, 1,653 |
| the same, server CPU in µs per file | 257, 245, 245 | 907, 382, 362 |
| create, write, fsync; 16 processes; per second | 1,037, 1,423, 1,150 | 937, 1,136, 1,082 |
| largest process after the jobs, MiB | 46, 61, 53 | 34, 34, 36 |

A key is read from the index's cache, and an extent from the disk, so files of up to 4 KiB stay in keys. No other
threshold was tried. The content has its own key, so that `stat` and `chmod` do not copy it.

**Moving small keys.** A directory of a million entries is 3 million keys of 47 bytes. Its move at 100 Mbit/s, on the same
overloaded machine, one run each:

| Transfer | Link share |
|---|---|
| Plan a round of chunks, pull them, repeat. A plan covers 4,096 keys, so each round was one chunk | 26% |
| Plan ahead of the pulls | 32% |
| The same with LZ4 on batches of keys, run at the same time as the previous row | 40% |

The guess was that the 17 bytes of framing per key were the limit, since they cap the share at about 70%. LZ4 removes that
cap: a tree of 38.8 MB was sent as 17.4 MB. But a profile of that move, which reached 71%, shows the destination's event
loop running for 2.7 s and waiting for a CPU for 1.2 s of the 4.3 s. 46% of its CPU time is the lookup of each key's
existing stamp. [small-objects.md](small-objects.md) has the removal of that lookup, and the same moves on a quiet machine.
