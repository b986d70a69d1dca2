# A tenant's token deleted its backups

**Status:** fixed.

**Found by:** a model-run test of the operator's tools, with the programs as separate processes.

**Symptom:** On the standby's orchestrator, a tenant's token deleted backup snapshots, and whole disks with `?force=true`. Its own snapshots with the pass's prefix counted towards `--keep`, so the pass deleted
real backups instead. At the source it deleted the base, after which every pass failed. The manual says that only an operator can delete a backup.

**Cause:** The sites share their secret, so the token is valid at both, and it could change every snapshot of its volumes.

**Fix:** A tenant's token can neither create nor delete a snapshot whose name has the exact form of a backup, nor force the deletion of a volume that has one other than a source's base. A pass counts only
such names. The name is the only sign that the backups of earlier releases have. Reserving the prefix alone would have refused names such as `backup-20270110-daily`.

**Cost:** A tenant's forced deletion reads the volume's snapshots first, so it fails while the volume is unavailable, and until a pass has replaced a base of 0.5.

**Test:** `test_tenant_token_removes_no_backup` in `tests/integration/test_backup_access.py`.
