# A local user passed the NFS gateway's check through a local route

**Status:** fixed.

**Found by:** model-run testing of the gateways' fixes.

**Symptom:** With a service address and its /24 prefix on `lo`, a local user bound another address of that prefix, and
acted as root.

**Cause:** The gateway took only the interfaces' addresses for local.

**Fix:** It asks the kernel for the route to the peer. Taking every peer without a local socket for remote would have
admitted a user who resets the connection first.

**Cost:** None.

**Test:** `LocalRoute.CoversAddressesThatNoInterfaceHas` tests the new query. Only the original script showed the
failure.
