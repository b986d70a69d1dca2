# A bucket depended on its owner's wall clock

**Status:** fixed. Since 0.5, the [volume's clock](../../decisions/volume-clock.md) replaces the extension of leases.

**Found by:** model-run testing of the core with clock offsets.

**Symptom:** After a move to a faster clock, a running put lost its lease. After a move to a slower one,
`If-Modified-Since` answered 304 for a changed object.

**Cause:** Leases and modification times were one owner's wall time, compared with the next one's.

**Fix:** A lease from an earlier generation is extended once when it expires, by the new owner's clock. Objects are
dated by a stored clock that never goes back, and that converges to the wall clock at a sixteenth of the elapsed time.

**Cost:** Appended fields in the state and blob records. A lead of over a day is dropped, since objects dated in the
future make sync tools skip changes. A forward step of over 45 s of one owner's own clock still fails a running put with
503.

**Test:** `tests/unit/bucket/clock_test.cpp`.
