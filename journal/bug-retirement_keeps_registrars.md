# A retirement that cannot rebuild the name index leaves it less tolerant of failures

**Status:** open.

**Found by:** review of the [rebuild after a retirement](bug-retired_registrars_block_creation.md).

**Symptom:** No orchestrator runs. Five of nine hosts are retired, and a sixth dies before the next creation.
`fhv volume create` fails until that host is started or retired, as its message says. No data is lost.

**Cause:** `fhv node retire` keeps the roster if the other registrars lack a quorum, or if one of them is unreachable and no
host can replace it.

**Fix:** None was tried; `retire` warns instead. The first case needs a rebuild from a scan. That would register lone copies
and make the answering nodes the registrars, so a later `retire` would no longer ask for `--not-deleted` or
`--current-inventory`. The second would shrink the roster during an outage, which a creator does not do either.

**Cost:** None.

**Test:** `retirement_keeps_registrars.py` in `tests/known_bugs` shows the first case.
`test_retire_warns_of_a_retired_majority_of_registrars` checks the warning and its remedy.
