# `fhv verify` and `fhv key list` omitted volumes on the replacements of retired nodes

**Status:** fixed.

**Found by:** model-run testing of membership changes.

**Symptom:** Both exited 0 without a bucket whose three members had replaced retired nodes and then stopped, before any other
node heard from them.

**Cause:** The fix of verify_names_retired_nodes accepted any scan whose unresponsive nodes all had vacant names.

**Fix:** `scan_all_volumes` no longer takes vacant names as evidence. The name index still shows that empty nodes hide
nothing.

**Failed attempts:** None.

**Cost:** With three retired nodes in the inventory, these commands fail while the name index is unreadable or lists a volume
that was lost with them.

**Test:** `RetirementEvidence.ListingFailsIfUnknownReplacementsOfRetiredNodesHideAVolume`.
