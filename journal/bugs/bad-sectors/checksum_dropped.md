# A move spread altered bytes of a partly overwritten extent

**Status:** fixed, within the [limits of the design](../../decisions/part-checksums.md#limits).

**Found by:** model-run testing of the admitted limits.

**Symptom:** One byte of the owner's copy changed under a valid frame checksum, in an extent of which 4 KiB had been overwritten. The move succeeded, and the new owner served the wrong byte.

**Cause:** The remainders of an overwrite had no checksum, nor had the parts into which garbage collection split an extent. The leaving copy's bytes then won. A test had met the second case, and its segments were enlarged.

**Fix:** A remainder keeps its parent's checksum and bounds. Pulls, comparisons and the collector verify the parent and hash the parts. The test's segments have 256 KiB again.

**Cost:** About 17% more CPU for the move of a partly overwritten disk, and a trailer in index pages.

**Test:** `PartChecksum.*`, `CollectedChecksum.SplitExtentsKeepChecksumsAndShowEveryChangedByte`.
