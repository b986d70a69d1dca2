# A claim that has lost two members keeps its name

**Status:** open.

**Found by:** the [simulator's drains](../../decisions/erasure-decision.md), and the fault campaign.

**Symptom:** A creator is killed, and two members of its claim are erased before the claim expires. The third lists it as `unknown`, and the
name cannot be created until `fhv node retire` names the other two.

**Cause:** Only two members can cancel a claim. The third cannot tell that the others have not activated it, and moved the volume since.

**Fix:** None.

**Failed attempts:** Two were rejected unbuilt. The name index cannot refute the claim, which is registered before its activation. An
owner that has not restarted knows that it has proposed no activation, and could cancel alone. That is a new ownership rule, and covers only one of the
three survivors.

**Cost:** None.

**Test:** `test_open_bugs.py` in `tests/known_bugs`.
