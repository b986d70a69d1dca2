# A disk that was restored from a backup had no tenant and no limits

**Status:** fixed.

**Found by:** model-run testing of backups.

**Symptom:** After `snapshot export` and `import`, the disk was unlimited and belonged to no tenant, which no command can set later.

**Cause:** The stream's header had neither.

**Fix:** The header has three further keys, which the import of a full stream applies. The stream's version stays 1, since readers ignore
unknown keys. `import --tenant` supplies the tenant for an older stream.

**Cost:** None.

**Test:** `test_new_disk_gets_the_tenant_and_the_limits_of_its_source`; `test_stored_streams.py` imports the older streams.
