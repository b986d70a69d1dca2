# A retirement kept the registrars whose hosts ran with empty disks

**Status:** fixed.

**Found by:** model-run testing of [an earlier fix](retired_registrars_block_creation.md).

**Symptom:** Three of eight hosts restarted with empty disks, and their former nodes were retired without a warning. Two
further dead hosts then stopped `volume create`.

**Cause:** `replace_retired_registrars` selected vacant names, and a name whose new node answers is not vacant.

**Fix:** It also selects the registrars whose ids are banned.

**Failed attempts:** None.

**Cost:** Such a retirement now includes a rebuild of the name index.

**Test:** `NameIndex.RetiredRegistrarIsReplacedAlthoughItsHostRunsANewNode`.
