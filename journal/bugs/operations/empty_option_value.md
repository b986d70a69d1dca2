# An empty option value selected the default

**Status:** fixed.

**Found by:** model-run testing of the command line.

**Symptom:** `volume create --from-snapshot '' --kind block --size 1M` created an empty disk and exited 0. `--tenant=`
took the next word as its value. An unset shell variable causes both.

**Cause:** `Arguments::get_text` returns an empty string for an absent parameter too, and CLI11 parses `--name=` as
`--name`.

**Fix:** The parser refuses an empty value for every option and positional argument.

**Failed attempts:** None.

**Cost:** A script that passes an empty value for the default must omit the option.

**Test:** `test_empty_value_is_a_usage_error` in `tests/integration/test_command_line.py`.
