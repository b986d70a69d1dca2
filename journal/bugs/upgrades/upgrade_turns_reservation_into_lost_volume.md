# A name that was reserved during an upgrade became a lost volume

**Status:** fixed.

**Found by:** model-run testing of upgrades.

**Symptom:** After `volume delete --force` in a fleet with nodes of 0.3.0, the drain of any dead node failed because
that disk "may exist" on it, and `attachment reset` failed. If the owner ran 0.3.0, no name was reserved.

**Cause:** An appended field marked a reservation, and the registrars and orchestrators of 0.3.0 dropped it. Only an
owner of 0.4.0 demanded a reservation.

**Fix:** The maximum `created_unix_ms`, which 0.3.0 keeps, marks a reservation. The command reserves the name if a copy
runs an earlier release.

**Failed attempts:** None.

**Cost:** A program of 0.3.0 still takes the entry for a lost volume. A fleet of 0.2.0 has no name index, and reserves
nothing.

**Test:** `WriterRecordTest.ReservationSurvivesTheEntryFormatOfVersion03` and
`WriterRecordTest.DeletionByAnOwnerOfVersion03ReservesTheName`.
