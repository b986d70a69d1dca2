# Files removed over NFS kept their space after the only mount was killed

**Status:** fixed.

**Found by:** model-run testing of NFS and the FUSE mount.

**Symptom:** A WRITE still gave `NFS3ERR_DQUOT` long after a REMOVE of the tree's largest file.

**Cause:** The file was retained for the killed mount's session. Only renewals and further removals advanced the clock by which
that expires.

**Fix:** After a reply that names a retained file, and after a lack of space, the gateway sends `ExpireSessions` every 2 s, until
nothing is left to free or a mount renews. The space returns one session timeout later, since an idle tree cannot be told
from one that was unavailable.

**Cost:** One new command, which an owner of version 0.3 refuses, with an error in the gateway's log.

**Test:** `tests/integration/test_nfs_session_expiry.py`.
