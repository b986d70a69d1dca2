# A detached volume cannot be attached while its owner is cut off from clients

**Status:** fixed.

**Found by:** the fault campaign, with `--seed 9416`.

**Symptom:** `fhv verb attach` failed with `unreachable`, and the volume refused I/O until the partition ended.

**Cause:** The owner still answered its peers, so no failover happened. Members relayed I/O to it, but no verb.

**Fix:** If the owner does not answer the scan, a raw verb for it goes to the mirror, or else to the witness. That
member probes the owner and passes the request on unchanged, so the owner checks it as usual. Other commands for that
owner, such as `volume resize`, still fail with `unreachable`, which leaves the volume serving.

**Failed attempts:** The campaign stopped awaiting writes to such a volume, which hid the bug. That change is reverted.

**Cost:** A verb for a frozen owner fails up to 2 s later. No message changes; a member of an earlier release does not
relay.

**Test:** `RelayedVerb` in `tests/unit/node/relayed_verb_test.cpp`.
