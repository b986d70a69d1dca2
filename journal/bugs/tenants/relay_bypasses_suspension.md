# A suspended tenant read its snapshots through a relay

**Status:** fixed.

**Found by:** model-run testing of access control.

**Symptom:** A host dropped its own packets to the owner, and `snapshot export` then succeeded during the suspension.

**Cause:** The relay used its node's credential, so the owner took the request for an operator's.

**Fix:** Each node sets `IoRequest::is_from_tenant` for a tenant's credential, and the owner reads only that. A check of the suspension on the
relay was rejected, since a tenant can choose a former member whose record predates the suspension.

**Cost:** One byte per request. The hole stays open while the relay or the owner runs 0.5.

**Test:** `Kinds/TenantAccess.SuspensionAdmitsOnlyTheListedCommands/*`.
