# A deletion missed a frozen reader after each member had restarted

**Status:** fixed.

**Symptom:** A gateway that has a snapshot open is frozen. The volume's three members restart one after the other, or are drained and
stopped. `fhv snapshot delete` then succeeded without `--force`. So did a restore or a deletion under a `--read-only` gateway.

**Cause:** Leases are in memory, and a frozen client cannot register them again. Only writers and mounts' sessions were stored in the volume.

**Fix:** The owner stores each reader's lease in the volume, and removes the record when it has seen that lease end: by the client's
message, or 6 s after its connection closed. A record whose lease the owner has never seen refuses the command.

**Failed attempts:** A record that the client writes and removes was rejected unbuilt. Every killed `snapshot export` would leave one
behind, and tenants' credentials would need a new right.

**Cost:** One mutation per open and per close, in the background. A reader that dies before it has registered with a restarted or new owner
needs `--force`, or `fhv attachment reset` for a disk. An open does not wait for its record, and an owner of 0.4 stores none. Such a reader is missed only if it
also freezes and all three members restart. Its next read then fails with an error, and returns no other content.

**Test:** `tests/integration/test_reader_records.py`.
