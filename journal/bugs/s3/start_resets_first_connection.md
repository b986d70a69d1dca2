# A starting S3 gateway reset its first connections

**Status:** fixed.

**Found by:** a test that froze a gateway directly after its port had accepted a connection, on a loaded machine.

**Symptom:** A connection was accepted and then reset, and a health check could pass before the gateway served.

**Cause:** To detect another gateway on its port, a gateway with several threads opened an exclusive listener and closed it again. That listener accepted connections.

**Fix:** The check only binds its socket.

**Test:** `test_first_accepted_connection_is_served`.
