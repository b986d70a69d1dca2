# A checksum for every write

## Problem

A move [spread altered bytes](../bugs/bad-sectors/small_write_has_no_checksum.md) of writes below 8 KiB, and of replayed ones. Writes of 4 KiB must not become slower.

## Options

Only the last was built.

| option | judgement |
|---|---|
| Compare a new copy with both old ones | It finds the difference, but nothing says which is right. The move could only fail, for good |
| A checksum of 16 bits for small extents | Saves 2 bytes, needs a page format that 0.5 cannot read, and misses one change in 65,536 |
| Hash a replayed write during the replay | It would certify bytes that changed in the log's buffer, and so let them win over the other copy's |
| **Hash every write before the log copies it, and put the checksums in its record** | Chosen. The page format already allows a checksum for any extent |

## Cost

Four nodes on a tmpfs, and fio through NBD: 1 GiB of random writes of 4 KiB at depth 32, a move of that disk, and 2 GiB of writes of 1 MiB at depth 8. The table has
the median and the range of five alternating runs. The 32 cores had a load average near 25.

| | 0.5.0 | before | after |
|---|---|---|---|
| 4 KiB writes per second, in thousands | 38 (33 to 47) | 47 (30 to 52) | 42 (31 to 51) |
| The nodes' CPU time per write, in µs | 42.4 (38.1 to 49.2) | 39.1 (36.7 to 41.9) | 41.2 (39.8 to 42.6) |
| One copy's index files, in MB | 3.5 (3.3 to 3.7) | 3.6 (3.3 to 3.8) | 4.7 (4.1 to 5.9) |
| CPU seconds of the move | 5.3 (5.1 to 6.1) | 5.2 (5.1 to 5.7) | 4.2 (4.1 to 4.9) |
| 1 MiB writes, in MiB/s | 856 (680 to 981) | 1,027 (697 to 1,044) | 913 (775 to 1,039) |
| CPU seconds per GiB of those | 2.65 (2.60 to 3.52) | 2.59 (2.50 to 3.58) | 2.78 (2.60 to 2.82) |

The noise exceeds the differences in the writes' rates. In `perf` profiles of both copies during the 4 KiB writes, XXH3 rose from 1.02% and 0.95% of the samples to 1.53% and 1.57%,
or by about 0.1 µs per write and copy. The index grows by a third, which is 0.1% of the data. The move is cheaper, since its comparison no longer reads the source.

The [earlier expectation](write-checksums.md) that the larger checkpoints would slow such writes was not borne out: `encode_page` stayed at 0.5%. A real disk was not measured.

## What no checksum can cover

- Bytes that an earlier release stored without one. If the two copies differ, the same two copies result whichever of them has changed.
- Bytes that change between a node's socket and its hash. A checksum from the gateway would move that window to the gateway's own socket, since NBD, NFS and FUSE carry none.
  It was not built.

The [parts without a checksum](part-checksums.md#limits) remain too. `fhv verify` and the scrub report each such difference.
