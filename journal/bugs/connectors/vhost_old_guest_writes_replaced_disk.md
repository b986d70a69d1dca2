# A vhost guest continued on the disk that replaced its own

**Status:** fixed.

**Found by:** model-run testing of the connectors, with QEMU guests.

**Symptom:** After the export file had got the id of a new disk and the gateway had restarted, the old guest read and
overwrote that disk. A restart also let it read restored content, and ended its fence once its holder had the disk
again.

**Cause:** The binding of a process was keyed by the export name, which a vhost front end does not state, and had no
epoch.

**Fix:** It is keyed by the socket and the process, and stores the epoch of the first opening.

**Cost:** The link has a further field. A link of 0.5 is adopted if the export file is unchanged.

**Test:** `test_guest_keeps_its_content_and_its_fences_through_a_restart` in `tests/integration/test_vhost.py`.
