# A split refused a key until the data of all its versions was copied

**Status:** fixed for the data, open for very many records.

**Found by:** model-run testing of split buckets on limited links.

**Symptom:** A key with 2,500 versions of 100 KiB answered 503 for 22 to 24 s at 200 Mbit/s.

**Cause:** The versions of a key are one slice, which is refused from its first page to its last, and each page carried the data of its small objects.

**Fix:** After a second, the donor pins the remaining objects as it does large ones, so only records move. That key is now refused for 1.4 s.

**Open:** The time still grows with the number of records. Copying them before the detachment needs a log of the key's changes meanwhile, and a second state of the recipient in R31. That was not built.

**Cost:** The pinned data stays in the donor until its versions are deleted, and a get of such a version takes one more round trip.

**Test:** `BucketSplit.SliceWithManyVersionsLeavesItsDataBehindOnASlowLink`.
