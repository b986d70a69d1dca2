# With an owner or a gateway of 0.2.0, an abandoned write could overwrite a later one

**Status:** fixed.

**Found by:** a review of the simulation's exemptions.

**Symptom:** While a volume's owner still ran 0.2.0, a write that was delayed after it left its gateway could take effect
after its client had closed the connection and written again.

**Cause:** That release ignores `IoRequest::base`, and its gateways send none.

**Fix:** The handshake between programs refuses every release before 0.4.

**Failed attempts:** In 0.4.0, a shared NBD writer raised the attachment epoch before each batch of writes to such an owner. That
covered neither holders, NFS, S3 nor gateways of 0.2.0, and four connections wrote at 28% of their former rate. It is deleted. Writing
only with an epoch that the connection itself had raised made four connections fence each other for up to 5 s.

**Cost:** An older fleet upgrades through 0.4, or while it is stopped.

**Test:** `tests/unit/rpc/security_test.cpp` has the refusal.
