# The loss of an owner together with a reading mount stopped all appends

**Status:** fixed.

**Found by:** model-run testing of clients, before the release.

**Symptom:** A mount that opened many files was killed with the tree's owner. The write of a new file on another mount then took 30 s.

**Cause:** Only the owner's memory listed the files under a lookup grant. The next owner had to await the dead mount for every change of a size.

**Fix:** Lookup grants are [removed](../../decisions/lookup-grants.md#why-it-was-removed).

**Cost:** Each open stores a capability, as in 0.5.0.

**Test:** `test_dead_reader_and_owner_delay_no_other_file`.
