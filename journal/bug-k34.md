# With an owner of 0.2.0, an abandoned write can overwrite a later one

**Status:** open.

**Found by:** a review of the simulation's exemptions.

**Symptom:** While a volume's owner still runs 0.2.0, a write that is delayed after it left its gateway can take
effect after its client has closed the connection and written again. A write that a frozen gateway of this release
had not yet read did not show it.

**Cause:** That release ignores `IoRequest::base`, and its gateways send none.

**Fix:** None exists outside the owner: a gateway can freeze after any check of its own
([closed-connections.md](closed-connections.md)). The bug ends with the upgrade of the owner and the gateway. The
simulation now checks this promise in mixed runs too, for every volume that never had such an owner.

**Failed attempts:** Refusing writes to such an owner was rejected unbuilt. It would stop every volume behind a
restarted gateway until its owner's turn in the upgrade, which `test_tenants_see_no_error_while_two_versions_run`
forbids, and gateways of 0.2.0 would keep the bug.

**Cost:** None.

**Test:** `k34.py` in `tests/known_bugs` shows it. `Workload::check_abandoned_writes` in the simulation covers
the upgraded owners.
