# A no-break space in a rack's name hid a node from that rack's drain

**Status:** fixed.

**Found by:** model-run testing.

**Symptom:** One node's rack in cluster.toml was `r0` followed by U+00A0. `fhv drain --rack r0` exited 0 and left an owner there, and
placement put two members into the real rack.

**Cause:** The inventory refused only the spaces and control characters of ASCII.

**Fix:** Racks and hosts group nodes by equal names, so a name that only looks equal does harm without any error. They must be
printable ASCII, which also excludes typographic dashes, Cyrillic letters and the two encodings of an accent. Node names, addresses,
and the tenants, holders and credential names that a user types may have any letter, but no character that fmt's debug format
escapes. Names of volumes, snapshots, buckets and tokens were ASCII already.

**Options that lost:** ASCII for node names too: a data directory stores its name, so such a node could not have been upgraded.
ICU's confusable check would allow other scripts in rack names, for a dependency that is larger than the program.

**Cost:** A rack or host with other characters must be renamed in cluster.toml before the upgrade.

**Test:** The table of invalid files in tests/unit/rpc/inventory_test.cpp, and `test_name_with_an_invisible_character_is_refused`.
