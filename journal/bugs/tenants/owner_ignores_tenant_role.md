# A tenant's credential could send any command to its volumes

**Status:** fixed.

**Found by:** reading the code of access control.

**Symptom:** An owner ran `SetExportRules`, and every bucket command, for a tenant's credential: `PutKey`, a forced `CloseBucket`, a larger
allowance, or a deletion that bypasses a governance retention. Only the shipped programs refrained from sending them.

**Cause:** The owner checked the role only for snapshot commands.

**Fix:** `check_tenant_command` lists what each kind permits, and denies the rest, so a new command starts as denied. On a bucket it permits
only what an export reads. The S3 gateway refuses to start with a tenant's credential.

**Cost:** One more decoding of each command of a tenant's credential, which a loaded machine (load 55 on 32 cores) does not show. Three alternate runs
of serial NBD reads took 293, 393 and 459 µs before and 268, 272 and 350 µs after for 4 KiB, and 1.5, 2.2 and 2.5 ms before and 1.9, 2.9 and 1.6 ms after for 1 MiB.
An S3 gateway that ran with such a credential needs an operator's, as
the manual has always said.

**Test:** `Kinds/TenantAccess.*` sends every alternative of every command variant with each role, directly and relayed, with and without a suspension.
