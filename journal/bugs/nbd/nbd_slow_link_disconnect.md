# The NBD gateway closed a slow client as stalled

**Status:** fixed.

**Found by:** model-run testing of slow links.

**Symptom:** `nbdcopy` over 8 Mbit/s failed after 60 s.

**Cause:** The whole reply backlog had 60 s to drain, whatever the progress. So had the payload of a large write.

**Fix:** Both fail only after 60 s with under 64 KiB of progress, measured as in `s3_slow_reader_disconnect.md`.

**Cost:** A slow client holds its share of the buffers for longer.

**Test:** `tests/unit/client/nbd_slow_link_test.cpp`.
