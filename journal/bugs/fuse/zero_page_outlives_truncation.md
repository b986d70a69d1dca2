# A page of zeros stays cached after a truncation

**Status:** fixed in 0.5.0.

**Symptom:** One process calls `sendfile` while two others truncate the file and append nonzero bytes. These are the calls that returned
zeros in one run of 4 s each on Linux 7.3:

| truncation by, append by | any sizes | multiples of a page |
|---|---|---|
| ext4 | 57 of 316,856 | 4 of 316,602 |
| tmpfs | 84 of 408,724 | 0 of 464,223 |
| the reader's mount, the reader's mount | 138 of 160,990 | 0 of 311,885 |
| another mount, another mount | 0 of 161,299 | 0 of 223,872 |
| another mount, the reader's mount | 1 of 22,894 | 3 of 92,876 |
| the reader's mount, another mount | 2,144 of 405,306 | 2,373 of 424,615 |

A call that overlaps a truncation can therefore return zeros on local file systems too. On a mount, successive calls returned the same zeros.

**Causes:**

1. By reading: recent kernels read FUSE pages through iomap, whose `iomap_block_needs_zeroing` fills a page beyond the size without a request. The mount
   did not know of that page, so no recall dropped it.
2. A page read reached the owner just after the same mount's truncation, whose reply was still on its way. The kernel ignores a short read's
   size during a truncation, so it served the padding as data until that reply.
3. A page read that had waited for the truncation was answered together with it, before the caller had lowered the kernel's size.

**Fix:** A raise of the size drops the pages up to the highest truncated size, before and after its notification. A page read that is shorter than
the size promised is repeated, and one beyond the end waits until a probe has seen the lower size.

| fixes | calls with zeros at the start of a page, in the table's last row |
|---|---|
| for cause 1 | 608 of 280,969 and 326 of 511,386 |
| for causes 1 and 3 | 2,545 of 313,885 and 2,749 of 300,054 |
| for all three | 0 of 107,268 and 0 of 111,917 |

The wrong guess was that these zeros outlived the truncation, as those of cause 1 did. A log of all three processes showed them ending with it.
The fix for cause 3 came from reading, and has no gain of its own in these runs. No test shows cause 1 alone either, since its window is a few instructions
wide: the unfixed build kept no such page in 1,653 truncations beside continuous readers, nor in 2,212 with one reader that was timed to the shrink.

By reading, a delayed reader can add a page of cause 1 between the first drop and the raise, and a store can reach it before the second drop.
Its writeback would replace appended data with zeros, so the mount fails the writeback of each page in that range which it has not supplied.
That store never occurred in 1,891 truncations beside three readers and two storing processes, with or without the check.

**What remains:** Single calls that overlap a truncation, as on ext4. The fifth row is the
[append at an outdated size](append_leaves_wrong_offset.md), which leaves the kernel's size too large for a moment: 1 of 64,452 calls with
whole pages, and 80 of 16,116 with any sizes.

**Test:** `tests/integration/test_file_truncation_races.py`.
