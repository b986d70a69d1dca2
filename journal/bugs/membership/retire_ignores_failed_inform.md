# A retirement ignored a refused inform

**Status:** fixed.

**Found by:** model-run testing of membership changes.

**Symptom:** A survivor whose credential the others refused missed the later generation, and became a second owner.

**Cause:** Only error codes up to `unreachable` failed the command.

**Fix:** Every inform must return at least the scanned generation. A failure after the ban is reported as a partial effect,
and the command can be repeated.

**Cost:** A node that cannot be informed blocks the retirement until it is repaired or stopped.

**Test:** `RetirementEvidence.RefusedInformFailsTheRetirement`.
