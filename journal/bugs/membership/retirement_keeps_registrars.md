# A retirement that cannot rebuild the name index leaves it less tolerant of failures

**Status:** fixed.

**Found by:** review of the [rebuild after a retirement](retired_registrars_block_creation.md).

**Symptom:** No orchestrator runs. Five of nine hosts are retired, and a sixth dies before the next creation.
`fhv volume create` fails until that host is started or retired, as its message says. No data is lost.

**Cause:** `fhv node retire` keeps the roster if the other registrars lack a quorum, or if one of them is unreachable and no
host can replace it.

**Fix:** Without a quorum, `retire` rebuilds the index from a scan, as the next creation or an orchestrator would. Every node that is not
retired must answer that scan. While another registrar is unreachable and no host can replace it, `retire` still warns instead, since
an outage must not shrink the roster.

**Cost:** The answering nodes become the registrars, so a later `retire` does not ask for `--current-inventory`. That was already so
wherever an orchestrator runs.

**Test:** `test_retire_replaces_a_retired_majority_of_registrars`.
