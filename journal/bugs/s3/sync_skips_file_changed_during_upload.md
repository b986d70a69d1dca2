# `aws s3 sync` skipped a file that changed during its upload

**Status:** fixed.

**Found by:** model-run testing with stock clients.

**Symptom:** A second sync uploaded nothing, and the object kept the old content.

**Cause:** `LastModified` was the time of the publication, which is later than the change. The CLI skips an older file
of equal size.

**Fix:** It is the start of the multipart upload, or of the put, which had the same race. The gateway sends a duration,
and [its own time](delayed_put_hides_changed_file.md). The time still advances past the second of the replaced object, which `If-Modified-Since`
needs.

**Cost:** `PutObject` has the appended field `elapsed_ms`.

**Test:** The two tests of times in `tests/integration/test_s3_overlapping_writes.py`.
