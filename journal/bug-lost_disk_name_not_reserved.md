# The deletion of a disk that has lost all three members reserves no name

**Status:** open.

**Found by:** model-run testing of NBD and the operator's tools.

**Promise:** CHANGELOG.md: "Deleting a disk that is lost ... reserves its name"; docs/block.md (ee944af).

**Trigger:** The owner, the mirror and the witness are retired and erased. The disk is deleted and created again, and the gateway restarts.

**Effect:** The earlier TCP client reconnects and overwrites an acknowledged write of the new disk.

**Cause (from the code):** `delete_unreported_volume` in src/fleet/volumes.cpp calls `release_lost_name`, but not `reserve_name`.

**How often:** 3 of 3 runs.

**Control:** If the witness survives, the creation is refused with `wrong_state`. Exit status 0.

**Test:** tests/known_bugs/scripts/lost_disk_name_not_reserved.py, an expected failure.
