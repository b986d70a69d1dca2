# A no-break space in a rack's name hid a node from that rack's drain

**Status:** fixed.

**Found by:** model-run testing.

**Symptom:** One node's rack in cluster.toml was `r0` followed by U+00A0. `fhv drain --rack r0` exited 0 and left an owner there, and
placement put two members into the real rack.

**Cause:** The inventory refused only the spaces and control characters of ASCII.

**Fix:** The inventory's names and addresses, and new tenants, holders and credential names, must have no character that fmt's debug
format escapes. Racks and hosts group nodes by equal names, so there a name that only looks equal does harm without any error. Two of
them must therefore not differ only in dashes or in Cyrillic and Greek lookalikes, and none may have a combining accent. Names of
volumes, snapshots, buckets and tokens were ASCII already.

**Failed attempts:** ASCII for racks and hosts excluded every lookalike, but also a valid inventory of 0.4.0 with the rack `Zürich-1`.
Checking holders on the owner locked out a stored one. ICU's confusable check was not tried, since it is a large dependency.

**Cost:** A name with an invisible character must be corrected in cluster.toml before the upgrade.

**Test:** The table of invalid files in tests/unit/rpc/inventory_test.cpp, and `test_name_with_an_invisible_character_is_refused`.
