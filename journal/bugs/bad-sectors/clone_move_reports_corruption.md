# The move of a healthy clone reported corrupt data

**Status:** fixed.

**Found by:** a model-run check of recorded requests under faults.

**Symptom:** Moving a clone of a disk with writes above 256 KiB logged a difference, and raised `fhv_checksum_repairs_total`, whose alert asks for a new disk.

**Cause:** The view of a snapshot joined the extents of one write, and kept the checksum of the first for all of them.

**Fix:** Extents with checksums are not joined. A checksum of an extent above 256 KiB, which only that bug produced, is ignored when it is read from the index or received.

**Cost:** None. An extent of 0.5.0 with an ignored checksum is read in a comparison.

**Test:** `StoredChecksum.ExtentsOfOneWriteKeepTheirChecksumsUnderASnapshot` and `StoredChecksum.ChecksumOfAJoinedExtentOfRelease05IsIgnored`.
