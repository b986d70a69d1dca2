# An orchestrator reversed a command that had missed the key volume

**Status:** fixed.

**Found by:** a test of the tenants' quotas and suspensions with real processes.

**Symptom:** With the key volume down, `tenant resume` resumed the disks, and an orchestrator later suspended them again. No release had
this bug. `tenant suspend` changed nothing then, contrary to the manual.

**Cause:** The repair follows the key volume, which had missed the command. A suspension opened the key volume before any change.

**Fix:** A resumption changes the other volumes only after the key volume. A suspension changes them regardless, and no orchestrator resumes
them. Recording the command's intent elsewhere would let both proceed, but needs a second store; it was not built.

**Cost:** A tenant cannot be resumed while its key volume is unavailable; 0.5 resumed its other volumes.

**Test:** `test_command_without_the_key_volume_leaves_the_disk_suspended`.
