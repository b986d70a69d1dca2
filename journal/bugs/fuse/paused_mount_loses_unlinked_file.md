# A paused mount lost its open unlinked files

**Status:** fixed.

**Found by:** model-run testing of the FUSE mount.

**Symptom:** After a pause beyond the session timeout, such a file gave `ESTALE`.

**Cause:** The end of a session released its orphans at once.

**Fix:** A session's record stores up to 1,024 open inodes. After it expires, those files and the ones that it unlinked
itself are retained for an hour of service, and the mount's next session takes them over. A dead mount cannot be told from a
paused one, so a longer pause still gives `ESTALE`. So does a file that was opened after the last renewal and unlinked by
another client.

**Failed attempts:** Retaining every orphan of the session was rejected: it holds all files that any client unlinked during
its timeout.

**Cost:** The open unlinked files of a killed mount keep their space for an hour. New key `d`, and appended fields in
sessions, orphans and renewals.

**Test:** `tests/integration/test_file_races.py`: `test_paused_mount_keeps_its_unlinked_file_until_it_closes_it`;
`tests/unit/file/file_session_test.cpp`: `NextSessionTakesOverTheOpenFilesOfAnExpiredOne`.
