"""One write over millions of one-byte extents delays the reads of another disk on the same nodes.

--control sends that write to a range that is not fragmented.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import nbd
from store_harness import IS_CONTROL, MIB, Cluster, fill_disk, log_message, run_test

RANGE_MIB = 4
QUEUE_DEPTH = 256
MAX_LATENCY_SECONDS = 0.5


def fragment_range(handle):
    data = nbd.Buffer.from_bytearray(bytearray(b"x"))
    for offset in range(0, RANGE_MIB * MIB, 2):
        handle.aio_pwrite(data, offset, completion=lambda _: 1)
        while handle.aio_in_flight() >= QUEUE_DEPTH:
            handle.poll(-1)
    while handle.aio_in_flight():
        handle.poll(-1)


def check_read_latency(directory):
    cluster = Cluster(directory, 3, has_orchestrator=False, retry_timeout="60s").start_all()
    for name in ("disk", "other"):
        cluster.create_volume(name, "16M", "n0", "n1")
    handle, other = cluster.open_disk("disk"), cluster.open_disk("other")
    fill_disk(handle, 0, 2 * RANGE_MIB)
    fragment_range(handle)
    cluster.run_command("snapshot", "create", "disk@first")
    latency = 0
    with ThreadPoolExecutor(1) as pool:
        write = pool.submit(handle.pwrite, b"y" * (RANGE_MIB * MIB), RANGE_MIB * MIB if IS_CONTROL else 0)
        while not write.done():
            start_time = time.monotonic()
            other.pread(512, 0)
            latency = max(latency, time.monotonic() - start_time)
        write.result()
    log_message(f"the slowest read of the other disk took {latency:.3f} s")
    return latency > MAX_LATENCY_SECONDS


run_test(check_read_latency)
