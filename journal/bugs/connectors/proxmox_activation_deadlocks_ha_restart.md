# An activation deadlocked a restart of `pve-ha-lrm`

**Status:** fixed.

**Found by:** model-run testing of the connectors, with QEMU guests.

**Symptom:** `activate_volume` never returned, and the restart never ended.

**Cause:** The device's scope was ordered before that service, so its start waited for the service's stop, which waits
for its workers.

**Fix:** The scope is ordered before `pve-storage.target`, which the service's unit follows. A shutdown keeps its order,
and a restart has no stop job for the target.

**Test:** `test_activation_succeeds_while_the_ha_service_waits_for_its_worker` in `tests/integration/test_proxmox.py`.
