# Filling the links of many hosts

## The question for separate hosts

In [the first table](time-table-0.5.md), the links of 100 hosts idled for half of a drain. What do they wait for, and which window and which choice of sources fill them at the least cost to tenants?
One machine has neither that jitter nor separate CPUs. 40 hosts in 20 racks have the same bytes per link and the same share of leaving links as 100, so they answer it. The final table needs 100.
