# Date conditions missed a failover to a standby

**Status:** fixed.

**Found by:** model-run testing of the fix for [imports](date_conditions_miss_import.md).

**Symptom:** With the date of an object that the standby never received, `If-Modified-Since` answered 304 for its older object, and `If-Unmodified-Since` passed.

**Cause:** An imported object counted as changed only for dates up to its import. The primary's later objects have later dates.

**Fix:** A standby cannot know those dates, nor when its primary was lost. So after an import, each range counts every past date as changed, other than the object's own `Last-Modified`.
The first put into the range shows that the failover has happened, and its time becomes the bound. A mark on each object instead would never end.

**Cost:** Until that put, a client that sends the time of its own fetch gets 200 instead of 304, or 412. Clones are not affected. A put on the standby while the primary still takes writes ends the protection early, and also stops the backups.

**Test:** `test_date_conditions_see_a_failover_to_an_older_object`.
