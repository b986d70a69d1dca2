# Hosts that lost a third of their CPU time were marked again and again

**Found by:** a drain on 100 hosts with two cores, whose hypervisors withheld CPU time.

**Symptom:** One host was marked, healthy after a minute, marked 19 s later, and healthy 40 s after that. Another was marked again 16 s after its mark had ended. Single nodes of two more were marked for 20 s.
All those later marks were for a CPU wait of 25 to 48%.

**Cause:** A finding marks at once if requests take 50 ms and it explains a tenth of that. On that fleet healthy hosts' requests took as long, so every finding did. And a mark ended at the same 25% at which it began,
although an emptied host waits less under its added load than under its tenants.

**Fix:** A wait below 50% marks at once only if the host's requests take four times the fleet's median, and otherwise after a minute. So does a slow link beside such a wait, which delays the burst that measures it.
A mark for `cpu` ends only once no node of the host waits 10% of the time and four times as long as its peers.

**Not changed:** A burst in which a host waits over 80% of the time still marks it within 10 s, since nothing shows how long it will last. A host with such bursts over 15 s apart is marked more than once, with a doubling period.

**Cost:** A host that stays between 10 and 25% keeps a mark that it would not get.

**Tests:** `SlowHost.LatencyOfTheWholeFleetDoesNotHastenTheMarkOfAMildShortageOfCpuTime` and `.MarkLastsUntilTheHostHasFreeCpuTime`. The fix has not run on separate hosts.
