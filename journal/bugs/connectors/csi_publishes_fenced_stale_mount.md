# The CSI driver published a fenced mount

**Status:** fixed.

**Found by:** model-run testing of the connectors, with QEMU guests.

**Symptom:** After a forced detachment and a return to the same host, a new pod read outdated files and could not write.

**Cause:** `NodePublishVolume` bound whatever was mounted at the staging path.

**Fix:** It maps the disk for the request's holder. If that holder is the disk's only one, a device of another is
unmapped by force, and the new device is mounted over the staging path. A refusal alone would block the pod, since a
kubelet does not unstage while a pod waits.

**Cost:** A publication asks the disk's owner.

**Test:** `test_publication_after_a_forced_detachment_replaces_the_fenced_mount` in `tests/integration/test_csi.py`.
