# On a busy link, a get was cut short when its object was replaced

**Status:** fixed.

**Found by:** model-run testing of buckets on limited links.

**Symptom:** Beside 32 downloads at 100 Mbit/s, gets of an object of 2 MiB that was replaced every second ended after the first
MiB. 0.3.0 had it too.

**Cause:** The reader's lease starts after the reply to `GetObject`, which carries 1 MiB and waited behind other transfers for
longer than the grace period of 4 s.

**Fix:** After a reply that took over 1 s, the gateway checks on the control connection that the version is still current. If
not, it fetches the object again there, without data. The response has not begun by then.

**Failed attempts:** None.

**Cost:** A round trip for such a get, and the first chunk again if its object was replaced. The repeated `GetObject` is exempt
from the volume's limit, as renewals are; its chunks are not.

**Test:** `GatewayFault.GetOnABusyLinkReturnsOneVersionOfAnObjectThatIsReplacedEverySecond`.
