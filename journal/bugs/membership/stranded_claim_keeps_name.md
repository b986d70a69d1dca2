# A claim that has lost two members keeps its name

**Status:** fixed for losses in succession; open for two at once.

**Found by:** the [simulator's drains](../../decisions/erasure-decision.md), and the fault campaign.

**Symptom:** A creator is killed, and two members of its claim are erased before the claim expires. The third lists it as `unknown`, and the
name cannot be created until `fhv node retire` names the other two.

**Cause:** Only two members can cancel a claim. The third cannot tell that the others have not activated it, and moved the volume since.
That holds for every volume. But a volume that loses one member is listed as such, and repaired at once. A claim was neither, for a minute,
so the campaign saw a redundant fleet and destroyed the next disk.

**Fix:** A scan and `fhv status` list a claim that lacks a member as `degraded`. Its copies cancel it within 5 s of seeing that member's
new disk, unless its creator still renews it. The cancellation is the ballot of an expiry, so no rule of the model changes. The campaign had
exempted stranded claims (3f9b8daa), and no longer does.

**Failed attempts:** All were rejected unbuilt, for two losses at once.

| option | why not |
|---|---|
| The name index refutes the claim | A claim is registered before its activation |
| The survivor cancels once both peers have new disks and no node knows a successor | The old disks can return with the activated volume and its writes. Only a retirement excludes that |
| An owner that has not restarted, and so knows that it has proposed no activation, cancels alone | It covers one survivor of three, and can choose a second successor beside the others' cancellation (R1) |
| An activation needs the consent of all three, and a member that has given none cancels alone | A restarted survivor may have forgotten its consent. An import of hours would fail at its end whenever its witness is down |

One option is not refuted, and not built. The creator marks its entry in the name index just before the activation, and a majority of the registrars either
stores that mark or revokes the entry. A claim with a revoked entry then counts for no name. That would shrink the window from a whole import to one
round trip. It changes R24, the model and the formats of entries and claims, since a creator of 0.5 sets no mark.

**Cost:** Each copy of a claim that has had no renewal for 5 s probes the other two members every 5 s.

**Test:** `AbandonedClaim.IsListedFromTheLossOfAMemberUntilItsCancellation`. The expected failure for two losses at once is in
`test_open_bugs.py` of `tests/known_bugs`.
