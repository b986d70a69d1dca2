# Block counts and SEEK_HOLE were wrong in files of many extents

**Status:** open. `SEEK_HOLE` is fixed, and so is the block count after a punch of up to 1,048,576 extents.

**Found by:** model-run review of the documented limits.

**Symptom:** `st_blocks` stayed too high after a punch of more than 4,096 ranges, and `SEEK_HOLE` returned the file's end
after 65,536 adjacent extents.

**Cause:** Both used one bounded listing of the index.

**Fix:** A seek returns where it stopped, and the mount continues from there. A punch counts up to 16 listings, or 1,048,576
extents. Beyond that, `st_blocks` remains an overestimate, since a command cannot yield the node's thread.

**Failed attempts:** An unbounded count was built and removed. It was exact, and a punch of a million extents took 0.1 s. At that
rate, one of 100 million would block all volumes of the node for 10 s, and again after each resend. Not tried: counting the extents that
remain, which helps only if they are few, and a count in several commands, which needs a cursor in the inode.

**Cost:** A punch of a million extents occupies that thread for longer. Not measured. One appended field in `Seek`.

**Test:** `tests/integration/test_file_extents.py`.
tests/known_bugs/scripts/k13.py shows the remainder, as an expected failure.
