# A running backup kept the handle of a deleted disk

**Status:** fixed.

**Found by:** a model-run test of backups, with the programs as separate processes.

**Symptom:** A bucket with the name of a deleted disk was copied once, and then failed in every pass of that process.

**Cause:** The cached handle had another kind, so the pass sent no request on it, and never learned of the deletion.

**Fix:** A handle of another kind gets a request, and is then opened again.

**Cost:** One request per pass while the kinds differ.

**Test:** `test_running_command_follows_a_name_from_a_disk_to_a_bucket` in `tests/integration/test_standby_convergence.py`.
