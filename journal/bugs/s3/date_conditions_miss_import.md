# Date conditions missed the import of an older object

**Status:** fixed. A standby that lags needed [another fix](date_conditions_miss_failover.md).

**Found by:** model-run testing of the fix for [rollbacks](date_conditions_miss_rollback.md).

**Symptom:** After a bucket was deleted and imported from an older backup, `If-Modified-Since` with the newer object's date answered 304, and `If-Unmodified-Since` passed. So did they
after an increment that brought back a deleted version.

**Cause:** An import recorded when a version became current only if that replaced or changed a stored row.

**Fix:** It records that for every version that it makes current.

**Cost:** Six bytes per current object. As after a restore, an imported or cloned object counts as changed for each date up to its import, other than its own `Last-Modified`.

**Test:** `test_date_conditions_see_the_import_of_an_older_object`.
