# A restore proceeded under a writer from before the upgrade

**Status:** fixed.

**Found by:** model-run testing of the gateways.

**Symptom:** `snapshot restore` exited 0 under an idle guest that had attached through a gateway or to an owner of
0.3.0, and under any idle guest if the command was of 0.3.0.

**Cause:** An absent record counted as no writer, and only the caller read the records.

**Fix:** The attachment has the field `are_writers_recorded`, which an earlier owner drops and an earlier gateway's
`Attach` clears. Without it, the disk counts as open. It is set by `attachment reset`, by fencing every holder, and by a
write of the sole holder from a process that is older than its gateway. Without that last rule, every guest that ran
through the upgrade would need a `reset`, and operators would run it unconditionally. The transaction that begins a
restore or an import checks the records too, and so does the owner just before an unforced deletion.

**Cost:** Any other disk that an earlier release has written needs one `reset` before a restore or a deletion. Earlier
releases stored no process for a holder, so if two guests of one host share an exclusive disk, the write of one hides
the other until its next request.

**Test:** `UsageTest.UnrecordedWriter*`, and the restore in `tests/compatibility/test_stored_clusters.py`.
