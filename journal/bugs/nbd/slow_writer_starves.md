# Writes on a slow link were resent for as long as another gateway was busy

**Status:** fixed.

**Found by:** model-run stress testing.

**Symptom:** Of 256 writes on a link of 100 Mbit/s, 4 were answered in 40 s while another gateway wrote elsewhere in the
disk.

**Cause:** A write that queues for longer than 8,192 other writes passes only with a reservation. The list held 64 and
evicted the oldest, so each was evicted before its resend arrived.

**Fix:** The list holds 1,024, and a full list takes no further reservation instead of evicting one. An unused one is
dropped a minute after its deadline.

**Cost:** Every write scans a longer list while such reservations exist. A slow write still crosses the link four times.

**Test:** `RecentWritesTest.ManySlowWritesAreAdmittedWhileAFastWriterFillsTheList`.
