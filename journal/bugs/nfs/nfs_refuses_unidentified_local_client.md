# The NFS gateway had no way to admit a local client behind NAT

**Status:** fixed.

**Found by:** a model-run review of the fix for [K31](../operations/k31_local_user_reaches_all_volumes.md).

**Symptom:** A client with a source address of the gateway's machine was refused, even as root, if NAT had rewritten its
connection or the kernel lacked `tcp_diag`. No option admitted it.

**Cause:** The kernel finds no socket for such a connection, and `--allow-uid` needs its owner.

**Fix:** The refusal stays, since any user can make a socket unidentifiable. It names the new `--allow-address`.

**Failed attempts:** None.

**Cost:** None.

**Test:** `test_local_client_without_an_identifiable_socket_needs_the_allow_address_option`.
