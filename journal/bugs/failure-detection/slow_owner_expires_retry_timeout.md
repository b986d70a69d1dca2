# A slow owner's requests failed at the retry timeout

**Symptom:** While 46,270 volumes were filled on 100 hosts, one host was saturated for 100 s. Twelve disks lost their NBD connections, although their
owners answered polls, for which a request is documented to wait.

**Cause:** A poll that took over 1.6 s made the client relay, and the next prompt one made it return. Each change abandoned the late requests and resent
their data to the same owner. The first change also started the retry timeout, which then ran although the owner held the request. Separately, an NBD
handshake made one search for its volume, whatever the retry timeout.

**Fix:** Another route supersedes an attempt only after twice the wait of any earlier one. The timeout excludes the time in which the owner held
an attempt and served. A handshake repeats its search until the timeout.

**Tests:** `RoutingTest.WaitsForASlowOwnerWhoseDirectPathStallsRepeatedly` and `RoutingTest.OpenWaitsForUnreachableMembersUntilTheRetryTimeout`.
