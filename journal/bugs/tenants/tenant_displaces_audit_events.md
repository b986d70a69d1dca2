# A tenant could displace other tenants' audit events

**Status:** fixed.

**Found by:** a review of the audit log.

**Symptom:** About a thousand requests of one token removed the events of all other tenants.

**Cause:** All tenants shared 4 MiB per node, and the oldest event was removed.

**Fix:** A node removes the oldest event of the sender with the most bytes. A sender is a token's tenant, or a tenant's credential, which can no longer name a
tenant in its events. A fixed amount per tenant was rejected, since a node keeps the events in memory and there can be thousands of tenants.

**Cost:** Each of N senders is certain of 4 MiB / N per node. A removal compares all senders.

**Test:** `AuditLog.TenantDisplacesNoEventOfASmallerTenant`.
