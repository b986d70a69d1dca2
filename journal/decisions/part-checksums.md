# Checksums for the parts of an extent

## The problem

A partial overwrite removed an extent's [checksum](write-checksums.md), and so did a collection of an extent that crossed the end of a segment or a multiple of 1 MiB. A move then could not tell that the
leaving copy's bytes had changed in memory, and [spread them](../bugs/bad-sectors/checksum_dropped.md).

## Options

Only the last was built.

| option | judgement |
|---|---|
| Hash the remainders at the overwrite | A write of 4 KiB would read 256 KiB |
| A checksum per 4 KiB | Rejected [before](write-checksums.md) |
| Compare with both copies, and prefer the one that stays | Nothing shows which is right |
| Verify the parent only in the comparison | Saves one read, but the new copy's parts have no checksum, so the next move has the bug again |
| Collect an extent whole, also its bytes in the next segment | Can move more than a victim frees, and only shifts the garbage to the neighbor |
| A remainder keeps its parent's checksum and bounds, and whoever copies it derives its own | Chosen |

The overwritten bytes stay in their segment until it is freed, so the parent is still readable. The store derives the checksums inside its reads, so no message changes, and a destination of 0.5 gains
from a source of 0.6. The parts of a parent that fails its checksum get the complement of their own. The existing comparison then finds the difference, and the evidence survives a collection and a move.
The parents follow the extents of an index page, where 0.5 ignores them, so the format's version stays.

Three things were missing from the first design:

- A parent in two segments is unverifiable once either is freed. The collector therefore also gives the parts in the neighbor their checksums, in place.
- A source cannot state the right checksum of an altered part. If both copies have one in a chunk, the repaired chunk equals neither, which would have failed the move. The last comparison now halves its range until some source is equal.
- The good copy may have no checksum, after a replay or on 0.5. Bytes without one now win over bytes that contradict theirs.

## Limits

A part stays without a checksum in these cases:

- Release 0.5 has cut it, or its parent has a bad sector.
- Its parent crosses into a segment that was freed while no part of that parent was live there. At most one parent crosses each end of a segment, and a segment of 32 MiB has at least 128.
- The parents of one request exceed 8 times its bytes plus 2 MiB. The sparsest are skipped. Without this bound, a chunk of tiny remainders could read 1 GiB and time out for good. Collection keeps segments denser than that, and needs no bound, since it reads each parent once.

A comparison still ignores the stored checksums of a chunk if a write overlaps one of its extents during that comparison.

## Cost

A disk of 1 GiB on a tmpfs, written in blocks of 1 MiB. The figures are the CPU seconds of all five nodes, in three alternating runs. The machine's load average was 60 to 80 on 32 cores, so wall times were noise.

| step | before | after |
|---|---|---|
| Move | 2.69, 2.23, 2.51 | 2.46, 2.82, 2.77 |
| 300 MiB of random 4 KiB writes | 2.91, 2.23, 2.94 | 2.53, 2.55, 2.95 |
| Move after those | 3.71, 3.15, 3.07 | 3.36, 3.92, 4.36 |
| 900 MiB more, with collection | 9.04, 8.34, 8.25 | 7.75, 8.53, 8.47 |

So the move of a partly overwritten disk takes about 17% more CPU. Its sources read the parents once more for the pull; that was not measured on a real disk. An extent takes 64 instead of 56 bytes in the cache.
In the index, a part takes 1 byte and its parent about 7, or 4 bytes once the part has its own checksum.
