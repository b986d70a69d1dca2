# A pass with names stopped copying a displaced bucket

**Status:** fixed.

**Found by:** a model-run test of the operator's tools, with the programs as separate processes.

**Symptom:** After a disk had taken the name of a tenant's bucket, `fhv backup run NAME` copied the disk and exited 0. The standby's bucket kept its old objects, and no lag grew.

**Cause:** The name was looked up only as a volume's, and the bucket had become `tenant_bucket.NAME`.

**Fix:** A name also selects the displaced bucket if the standby has a bucket of that name. Without that condition, a backup of the disk alone would copy another tenant's
bucket, or fail for good because the standby's disk has the name.

**Cost:** One more lookup at the source in each pass, for each name that is no bucket's. An idle pass over 100 named disks takes 0.11 to 0.12 s instead of 0.09 to 0.10 s.

**Test:** `tests/integration/test_named_backups.py`.
