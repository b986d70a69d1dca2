# An import after a rotation revived a revoked key

**Status:** fixed.

**Found by:** a model-run test of the operator's tools, with the programs as separate processes.

**Symptom:** A tenant's imported key was revoked by the name of its created key, as the API does. After `rotate-secret`, the documented repetition of `key import` made it work again. Every other key got a
new created key, which existing policies did not name.

**Cause:** The step `retire` dropped the whole entry from `cluster.secret`, including the link to the created key, which has the state.

**Fix:** `retire` replaces only the secret. A new import with the same scope sets it again, and warns if the created key is revoked.

**Cost:** A retired entry has a random secret of over 128 characters, so that 0.5 still reads the file. It counts towards the limit of 20,000 until `key revoke` removes it.

**Test:** `test_import_after_a_rotation_keeps_the_created_keys_and_their_revocations` in `tests/integration/test_key_import.py`.
