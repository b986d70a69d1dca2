# A signal during an fstat of a mapped file left the mount unkillable

**Status:** fixed.

**Found by:** model-run testing of the FUSE fixes for 0.4.0.

**Symptom:** After SIGTERM or SIGKILL, neither the mount nor its caller could exit.

**Cause:** A notification's thread waited uninterruptibly for a writeback, which nothing answered any more. That thread kept
`/dev/fuse` open, so the kernel never aborted the connection.

**Fix:** Before its first notification for a file with cached pages, the mount forks a `CleanupProcess`. When the event loop's
thread ends, that process has the kernel resend the unanswered requests, and fails all requests until the mount has exited.

**Cost:** One idle process, which can keep as much memory as the mount had at the fork. `umount -f` is still needed after
SIGKILL to both processes, or to the mount before Linux 6.9. The systemd unit runs it.

**Test:** `tests/integration/test_file_mapping_delays.py`:
`test_mount_and_caller_exit_after_a_signal_while_fstat_drops_dirty_pages`.
