# One front end crashed the vhost gateway by truncating its memory

**Status:** fixed.

**Found by:** a reproduction of a limit in the manual.

**Symptom:** The gateway died of `SIGBUS`, with the disks of all other guests.

**Cause:** It accessed a mapping of a file that another process controls.

**Fix:** A handler of `SIGBUS` replaces that mapping with private zeros. Every later copy from that guest fails, so the
zeros reach no disk, and its queues stop. Seals would cover only a memfd.

**Cost:** Each copy checks one flag for each memory region.

**Test:** `test_truncated_memory_stops_only_its_own_device` in `tests/integration/test_vhost.py`.
