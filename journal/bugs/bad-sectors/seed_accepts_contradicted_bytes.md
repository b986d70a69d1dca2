# A move spread bytes that contradicted their checksums

**Status:** fixed.

**Found by:** model-run testing of the admitted limits.

**Symptom:** With 64 extents of the leaving copy changed under valid frame checksums, the move succeeded, and the new owner served 40 to 64 wrong bytes.

**Cause:** A seed pulls from both copies, so a chunk had right and altered extents. That counted as a plain difference, whose repair ends with the bytes of the copy that leaves.
The choice was made for a whole chunk, although each extent has its own evidence.

**Fix:** After a difference, a second pass takes from each source the extents whose bytes match the checksum of their write. Its chunks overlap by the largest extent, since a divided
extent has no checksum. If no copy matches, the move still succeeds with the leaving copy's bytes, since 0.5.0 [stored wrong checksums](clone_move_reports_corruption.md).

**Cost:** A chunk that differs is pulled about twice as often.

**Test:** `StoredChecksum.RepairKeepsTheExtentsThatMatchTheirChecksumsFromEachCopy`.
