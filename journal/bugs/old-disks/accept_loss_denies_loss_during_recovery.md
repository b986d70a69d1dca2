# `accept-loss` denied a reported loss after a pause of a copy

**Status:** fixed.

**Found by:** pausing each node at each step of `test_rolled_back_copies_serve_only_after_the_loss_is_accepted`, which had failed
once under load. The output of that failure was not kept, so its cause may be another.

**Symptom:** A scan reported lost writes, and `fhv volume accept-loss` exited 3 with "has no data loss to accept".

**Cause:** An owner that is recovering can be without its lost range until it has determined it again. The command took that
refusal as final.

**Fix:** It repeats the verb for up to 10 s while the owner is recovering, as the other verbs do.

**Failed attempts:** None.

**Cost:** The refusal for a recovering or moving volume without a loss takes up to 10 s.

**Test:** `test_loss_is_accepted_after_a_pause_of_a_copy` in `tests/integration/test_data_loss.py`.
