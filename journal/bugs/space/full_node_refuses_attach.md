# A full node refused to attach a disk with a large attachment

**Status:** fixed.

**Found by:** model-run testing of ownership.

**Symptom:** Overwrites, trims and `attachment release` got `ENOSPC`.

**Cause:** The stored result of `Attach` exceeded the 512 bytes that a request's keys may take on a full node.

**Fix:** For a disk, that allowance also covers two attachments of the maximum size.

**Cost:** A disk's request can take up to 64 KiB of a full node's reserve for keys.

**Test:** `test_disk_with_a_large_attachment_is_overwritten_trimmed_and_released`.
