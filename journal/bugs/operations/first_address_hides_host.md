# A first address that drops packets hid a host's other addresses

**Status:** fixed.

**Found by:** a model-run review of the code.

**Symptom:** `cluster.toml` names hosts that have two addresses, such as one for IPv6 and one for IPv4. If a firewall or a
failed link dropped the packets to the first, the node was unreachable, although it listened on the second.

**Cause:** The addresses were tried in turn. The kernel fails an unanswered attempt after two minutes, and the connection's
timeout of 4 s started the next attempt at the first address again.

**Fix:** The next address is tried after a failure or 100 ms, while the earlier attempts continue. The first that connects is used.

**Cost:** A host with several addresses and a round trip above 100 ms gets an additional SYN per connection.

**Test:** `test_node_is_reached_at_the_second_address_of_its_host` in `tests/fault/test_addressing.py`.
