# The destination of a migration repeated a write

**Status:** fixed.

**Found by:** a model's review of the vhost gateway, and then a test's front end.

**Symptom:** The source's gateway died after a write had taken effect. The destination executed it again, over another
machine's later write.

**Cause:** The request id was only in a file of the source.

**Fix:** The volume stores a tag of the write, which the destination computes from the guest's memory and searches for
(../../decisions/vhost-restarts.md).

**Cost:** A tag in each write. An overwritten write gets an I/O error.

**Test:** `test_write_is_not_repeated_on_another_host` in `tests/integration/test_vhost.py`.
