# A redundant NFS SETATTR fenced no abandoned SETATTR

**Status:** fixed.

**Found by:** a review of journal/decisions/closed-connections.md.

**Symptom:** A SETATTR that altered nothing was acknowledged without a mutation, which the unchanged change time showed.
By the code, a SETATTR from a connection that had closed earlier could then overwrite it. That needs a close within 10
ms, and was not reproduced.

**Cause:** The gateway answered such a call with a read, which has no footprint and no stored result.

**Fix:** The shortcut is deleted, here and in the FUSE mount.

**Cost:** A redundant `chmod` or `chown` costs a durable write.

**Test:** `test_redundant_chmod_is_checked_and_its_resend_undoes_nothing` in `tests/integration/test_nfs.py`.
For the mount, `test_every_chmod_is_a_change` in `tests/integration/test_file_writes.py`.
