# An owner of version 0.3 silently disabled a mount's new checks

**Status:** fixed.

**Found by:** model-run testing of the FUSE fixes for 0.4.0.

**Symptom:** A mapped store was lost with no error, and a paused mount wrote into a restored file.

**Cause:** That owner omits or ignores the new fields.

**Fix:** A missing `foreign_change_time` now means that any change may be another client's. A restore needs
`FeatureLevel::strict_fencing`. Until a renewal reports that level, the mount itself compares the size before a write with
`must_not_overwrite`, which protects every append that was acknowledged before the call.

**Cost:** With such an owner, a mount's own concurrent write can count as a conflict, and an unidentified append costs
another round trip. Only an upgraded owner makes that comparison atomic ([k1.md](../fuse/k1.md)).

**Test:** `FileProtocolTest.RepliesOfVersion03ClaimNoNewCheck`.
