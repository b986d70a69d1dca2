# A disk with a forgotten, higher generation erased the writes since a revival

**Status:** fixed, and completed by [the operator's choice](returning_disk_erases_other_history.md).

**Found by:** a model's reading of the manual's limits, and then a test with real processes.

**Symptom:** All three machines were reverted, the disk was written, and one node got its later data directory back. Reads returned the forgotten bytes.
With the mirror's directory, the volume never became healthy.

**Cause:** A node installed any configuration with a higher number. If both branches had the same branch point, a copy also kept the other branch's mutations.

**Fix:** R46. A node compares histories first, and the written, revived branch overtakes the forgotten one. A copy of another branch is rebuilt.

**Cost:** One comparison of two histories per exchange. Up to 8 of the 32 history entries are kept for branch points. A restarted member serves no transfer of an
earlier generation until it has caught up. No format changes.

**Test:** The model `fork`, `tests/unit/node/forgotten_branch_test.cpp` in the simulator, and `tests/integration/test_forgotten_histories.py`.
