# A checksum that follows a write

## The problem

Since [k11.md](../bugs/bad-sectors/k11.md), a move read its data three times: to send it, and on both nodes to compare it. The comparison always used the copy that leaves, so the disks of a drained rack
read all of its bytes, although the whole fleet could send them. Frame checksums cannot replace that read, since they depend on a position and each node computes them anew.

## Options

Only the last was built.

| option | judgement |
|---|---|
| Trust the checksums of the transfer | Misses two sources that differ, and a wrong position in an index |
| A checksum per 4 KiB in the index | Extents become variable in size, a write of 4 KiB enlarges each checkpoint by half, and unaligned writes need a read |
| Checksums beside the data | Changes the arithmetic of positions, and every stored stream |
| Fragments keep their original write's checksum as a name | No reader can check it against the bytes |
| An additive hash over cells of 4 KiB | Works for any division into extents, but the source can as well send the sizes of its own |
| One checksum per extent of 8 to 256 KiB, which a partial overwrite removes | Chosen. An absent checksum only costs a read, so old data, unaligned writes and a replayed log need no further rule |

Each copy hashes a write when it applies it, and a transfer passes the value on unchanged. In a comparison the source sends the sizes of its extents and one digest of their checksums.
The new copy reads everything back, divides it by those sizes, and hashes it. The checksums in its own index play no part.

| fault | detected by |
|---|---|
| The other source has wrong data, or reads a wrong position | The read-back differs from the checksums of the copy that leaves |
| The new copy loses, misplaces or changes a block | The same |
| The copy that leaves has changed since the write | The same. A second read could not show this. The seed takes the other copy's bytes if those match |

A checksum has 32 bits, so a wrong extent passes with a probability of 2^-32, against 2^-64 before. The comparison no longer finds bad sectors on the copy that leaves, in extents that nobody needs from it.

## Gain and cost

With fresh data on a tmpfs, the comparison's jobs fell from 0.67 to 0.42 CPU s per GiB, and the drain's time did not change measurably ([transfer-streams.md](transfer-streams.md)).
The gain on real disks was not measured. The index grows by 4 bytes per extent with a checksum, at most 0.05% of the data. Writes below 8 KiB are not hashed. The cost for larger ones is one
pass of XXH3 on the event loop, and may be visible: in three alternating runs of 3 s on a tmpfs, `nbd_write_1m_depth_8` gave 1,216, 1,293 and 1,217 MiB/s before,
and 1,211, 1,212 and 1,131 after. The median latency of `nbd_write_4k_depth_32` was 522 to 561 µs before, and 545 to 586 µs after. A disk that is overwritten in blocks of 4 KiB is still read twice. Since [part-checksums.md](part-checksums.md), a partial overwrite no longer removes the checksum, and since [small-write-checksums.md](small-write-checksums.md) every write has one.

## Hashing while the bytes are cached

Puts of 1 MiB were 15% slower than in 0.4.0, and this hash was the one difference between the two profiles. It ran at the apply, after the log's sync, when the bytes had left the caches.
The table has the samples in XXH3 over those in the gateway's MD5, which did not change, from one run each on a loaded machine. The frames' checksums are in every row.

| the write is hashed | samples |
|---|---|
| Never (0.4.0) | 0.11 |
| At the apply | 0.30 |
| After the log has copied the whole mutation | 0.23 |
| After the log has copied each 256 KiB (kept, since it also holds for larger mutations) | 0.22 |

The expected result was about 0.14, but the rest is computation. With busy sibling threads, XXH3 runs at 29 GB/s in a loop of its own, and neither `-O3` nor the removal of its prefetches changed that.
Forced unrolling gave 25 to 37 GB/s, within the noise, and was not kept.
