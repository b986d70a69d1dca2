# `fhv-refresh-disks` reset a raw node's offset

**Status:** fixed.

**Found by:** model-run testing of ownership and NBD.

**Symptom:** A guest whose disk is a slice of a volume saw it shifted by the offset after a refresh, and overwrote its
own data.

**Cause:** `blockdev-reopen` resets every option that it is not given, and the tool omitted `offset` and `size`.

**Fix:** The tool reads both from the node's `json:` file name and passes them on. It subtracts the offset from the new
size, does not resize a node with a fixed size, and changes nothing if it cannot parse the name.

**Cost:** None.

**Test:** `test_refresh_keeps_the_offset_and_a_fixed_size` in tests/integration/test_refresh_disks.py.
