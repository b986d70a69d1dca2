# A drain's estimate counts the returns that it does not wait for

**Found by** a drain on 100 hosts, one of which had 521 returns queued. The drain took 130 s and printed 6 to 20 minutes for most of them.

**Cause.** The estimate is the time of the latest host that receives one of the drain's volumes, and a return counted as such. The drain ends an overdue return instead.

**Fix.** Returns do not count. **Test:** `RedirectTest.EstimateOmitsReturns`. The drain on separate hosts was not repeated with the fix.
