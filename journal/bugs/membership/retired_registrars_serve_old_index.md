# Retired registrars that returned served an outdated name index

**Status:** fixed.

**Found by:** review of the name index.

**Symptom:** In the simulator, a retired majority that ran again answered a query under its old roster, and omitted a later
name.

**Cause:** A registrar did not check its own ban.

**Fix:** It refuses queries once it knows of its ban. Retired nodes that reach no other node cannot know it.

**Cost:** None.

**Test:** `RetirementEvidence.RetiredRegistrarsThatReturnServeNoNames`.
