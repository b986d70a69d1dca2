# A retirement banned nothing once the node had been replaced

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** `node retire` printed `Retired`, and the node later served again with its old disk.

**Cause:** Ids came only from the latest configurations.

**Fix:** A starting node exchanges ids with eight random peers, which store them. The retirement also uses those and the
roster. If no id is known, it says `NOT BANNED`.

**Cost:** A new method, and a list of peers in the node's metadata.

**Test:** `RetirementEvidence.NodeThatNoRecordListsIsBanned`.
