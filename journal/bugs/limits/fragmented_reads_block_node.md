# Reads of a fragmented range blocked the node

**Status:** fixed.

**Found by:** model-run stress testing.

**Symptom:** 128 reads of a range of one-byte extents made every volume of the node fail over, repeatedly.

**Cause:** A read handled all its extents without suspending, and all of a volume's queued requests ran in one pass of the
event loop.

**Fix:** A volume's requests execute for 2 ms per pass. `ExtentReader` reads more than 16,384 extents in steps. The owner
delays commits during such a read, and the store fails it as `busy` if one happens anyway, so a read never mixes two states.
[Overwriting the extents](fragmented_overwrite_blocks_loop.md) has its own fix.

**Cost:** Two clock reads per request. A volume's writes wait for one of its fragmented reads.

**Test:** `RequestWork.*` in store_test.
