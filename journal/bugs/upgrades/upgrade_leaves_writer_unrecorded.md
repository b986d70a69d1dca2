# A restore proceeded under a writer from before the upgrade

**Status:** fixed.

**Found by:** model-run testing of the gateways.

**Symptom:** `snapshot restore` exited 0 under an idle guest that had attached through a gateway or to an owner of
0.3.0, and under any idle guest if the command was of 0.3.0.

**Cause:** An absent record counted as no writer, and only the caller read the records.

**Fix:** The attachment has the field `are_writers_recorded`, which an earlier owner drops and an earlier gateway's
`Attach` clears. Without it, the disk counts as open until `attachment reset`. The transaction that begins a restore or
an import checks the records too, and so does the owner at an unforced deletion.

**Failed attempts:** Setting the field at the write of a process that is older than its gateway: earlier releases stored
no process for a holder, so one guest hid a second one on its host. Setting it when every holder is fenced: the writer
can be a shared one from before the first holder.

**Cost:** Each disk that an earlier release has written needs one `reset` before a restore or a deletion, also if its
guest ran through the upgrade.

**Test:** `UsageTest.Unrecorded*`, and the restore in `tests/compatibility/test_stored_clusters.py`.
