# A standby's copy kept the suspension of its former tenant

**Status:** fixed.

**Found by:** a model-run test of the operator's tools, with the programs as separate processes.

**Symptom:** A tenant was suspended on the standby, and its disk got another tenant at the source. After the next pass, the copy still refused I/O, and `tenant show` reported the new
tenant as suspended.

**Cause:** The pass changed the tenant alone, and an orchestrator never resumes a volume.

**Fix:** As with `volume set-tenant`, the volume takes the state of the new tenant's key volume.

**Cost:** One lookup per change of a tenant.

**Test:** `test_disk_that_changes_its_tenant_gets_the_suspension_of_the_new_one` in `tests/integration/test_standby_convergence.py`.
