# The snapshot recipe probed the disk's format

**Status:** fixed.

**Found by:** model-run testing of the manual's recipes and the package with stock clients.

**Symptom:** `qemu-img convert` of a snapshot that starts with a qcow2 header wrote a wrong image, with the content of
any host file that the header named.

**Cause:** The command lacked `-f raw`.

**Fix:** Every QEMU command of the manual states its format. docs/reference/block.md gives the rule, and the check that a tenant's
qcow2 image needs before its conversion.

**Cost:** None.

**Test:** `test_qemu_tools_never_probe_a_format` in tests/integration/test_documentation.py.
