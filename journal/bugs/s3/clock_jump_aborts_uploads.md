# A clock jump removed acknowledged parts

**Status:** fixed.

**Found by:** model-run testing with a node whose wall clock was 8 days fast during six puts.

**Symptom:** The bucket's multipart uploads were aborted, and the objects replaced meanwhile stayed allocated for 8 days. A jump of over
a day also expired the stored results of requests, so a resend could run twice.

**Cause:** Those deadlines were wall-clock times.

**Fix:** They use the [volume's clock](../../decisions/volume-clock.md).

**Test:** `tests/unit/fleet/volume_clock_test.cpp`, and the `JumpOfTheOwnersClock` tests in `tests/unit/bucket/clock_test.cpp`.
