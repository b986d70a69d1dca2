# open and access still miss another mount's chmod if the growing file is mapped

**Status:** open.

**Found by:** model-run testing of the fixes in 0.4.0.

**Promises:** FIL-3, FIL-4.

**Trigger:** That of `trees/open_misses_chmod_of_growing_file`, and mount A has the file open for reading and writing,
with one mapped page.

**Actual:** 10% to 19% of the calls are wrong: `open` and `access` give `EACCES` at mode 0644, and `access` succeeds at
0600. `open` never succeeded at 0600.

**Cause:** By reading. `must_apply_reply` (src/gateway/fuse/size_refresh.cpp:152) ignores `is_uncertain` if
`may_have_stores`, so notifications cancel the replies that carry the new mode.

**Repeated:** 3 of 3: 88 of 884 calls, 113 of 1,052 and 307 of 1,632. Control (no mapping): 0 of 2,100 and of 2,604.

**At 53698ab:** 0 of 2,792 and 0 of 2,484; this is a regression.

**Suggested fix (untested):** Reply `ESTALE` to a lookup whose permissions the kernel may ignore, or document the limit.

**Fix:** None yet. Letting those replies apply would again zero mapped data (bug-mapping_zeroes_appended_data.md).

**Test:** tests/known_bugs/scripts/open_misses_chmod_of_mapped_file.py, an expected failure.
