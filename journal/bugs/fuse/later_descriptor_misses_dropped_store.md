# A descriptor that was opened after the report lost a mapped store silently

**Status:** fixed.

**Found by:** model-run testing of the FUSE mount.

**Symptom:** On a mount without a probe, a [delayed `stat` dropped a store](mapping_zeroes_appended_data.md), and `msync` succeeded
if an earlier descriptor had got the error. A store that was repeated after the error was lost too.

**Cause:** The mount marked the existing descriptors once, and then treated the call as finished.

**Fix:** A reported `PendingZeroing` counts as running for 5 s more, unless its end is seen. Until then, each page read beyond it marks
all descriptors, and a failing `msync` does not return.

**Failed attempts:** None.

**Cost:** That `msync` takes up to 5 s, with the inode's lock. A call that is delayed for longer can still drop a store without an error.

**Test:** `tests/integration/test_file_attribute_refresh.py`: `test_unobservable_truncation_fails_msync_of_a_later_descriptor_after_the_timeout`.
