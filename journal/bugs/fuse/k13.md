# Block counts and SEEK_HOLE were wrong in files of many extents

**Status:** fixed.

**Found by:** model-run review of the documented limits.

**Symptom:** `st_blocks` stayed too high after a punch of more than 4,096 ranges, and `SEEK_HOLE` returned the file's end
after 65,536 adjacent extents.

**Cause:** Both used one bounded listing of the index.

**Fix:** A seek returns where it stopped, and the mount continues from there. A punch counts up to 16 listings, or 1,048,576
extents. Beyond that, it stores a cursor in the inode, and the client sends `RecountExtents` until the remaining
extents are counted, before its call returns. If that client fails, the file's next change resumes the count. Until then, `st_blocks`
is too high. Like every count of extents, it misses concurrent changes of its range that are not yet committed.

**Failed attempts:** An unbounded count was built and removed. It was exact, and a punch of a million extents took 0.1 s. At that
rate, one of 100 million would block all volumes of the node for 10 s, and again after each resend.

**Cost:** A punch of a million extents occupies that thread for longer. Not measured. One new command, and an appended field in `Seek`,
the inode and `FileResponse`.

**Test:** `tests/integration/test_file_extents.py`.
`FileTreeExtents.AllocatedBytesAreExactAfterAPunchOfMoreExtentsThanOneCommandCounts`.
