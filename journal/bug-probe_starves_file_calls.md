# `fstat` and `truncate` of a mapped file stalled for 20 s while another mount changed it

**Status:** open. The stalls are shorter, but a loaded machine still showed one of 11.7 s.

**Found by:** model-run testing of the FUSE mount. No release had the bug.

**Symptom:** On one mount, three processes loop over stores to a shared mapping, `fstat` and `truncate` of one file. A second mount
loops over appends and `fchmod`. Single calls took 20 to 25 s of a 30 s run.

**Cause:** After it has applied a reply with a new modification time, the kernel writes back the dirty pages, one at a time.

- Page reads raised the kernel's size meanwhile. The [probe](file-attribute-probe.md) took the larger size for an ignored reply, and
  started again, up to 62 times in a trace.
- A page with over 16 runs of stores tried 16 merges, which all failed beside the appender and took 250 ms.

**Fix:** The probe accepts the size of a raise that began after its reply, since that size is no older than the reply. Each failed
merge admits 16 more runs that are written by themselves.

**Failed attempts:** Fewer merges alone left calls of 10 s.

**Cost:** A contended page is more often written as small extents. Under this load, the slowest call takes 0.5 to 3.2 s at a load average of 50 to 80, and 30 s have 136 to 310
`fstat` calls, since each waits for the writebacks. 0.3.0, which did not wait, made 18,989 with a maximum of 0.17 s.

**Test:** `tests/integration/test_file_attribute_refresh.py`:
`test_fstat_after_a_chmod_returns_while_page_reads_raise_the_size_during_writebacks`. No test counts the merges.
`probe_starves_file_calls.py` in `tests/known_bugs` shows the rest in some runs.
