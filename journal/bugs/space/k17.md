# A node may exit when another program fills its disk during an index flush

**Status:** fixed.

**Found by:** a review of the documented limits.

**Symptom:** `docs/internals/formats.md` said that the process may exit if the manifest meets a full file system. It does not
reproduce. Six nodes ran for 90 s under writes and trims, each on a tmpfs of 160 MiB that another program filled and
emptied every few seconds. They logged 51 failed writes, 18 of them in the index, and none exited.

**Cause:** The sentence is older than 4e361d6, which is part of 0.3.0 ([full-disks.md](../../decisions/full-disks.md)).

**Fix:** That commit makes each step after the table wait for space. The exit in `resume_database` remains as a guard,
and no known sequence of failures reaches it.

**Cost:** None.

**Test:** `tests/unit/store/full_index_test.cpp` fails each of those steps.
