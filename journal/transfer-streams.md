# Transfers as streams

## The problem

At 25 Gbit/s a drain of 0.4.0 took 2.3 to 3.8 times its roofline, and cost 5.8 CPU s per GiB. A profile showed that the cipher and the copies
were a quarter of that. The rest was handoffs and messages: each fragment of 300 kB passed through the event loops of both nodes, with six wake-ups,
and each chunk of 1 MiB through two more worker threads. A stand-alone program with one thread at each end needed 0.72 s per GiB for one stream, and
1.25 s for three hosts at 25 Gbit/s. A prototype inside the node, with blocking threads and a fixed window, reached a ratio of 1.35 to 1.51.

## The design

The event loops exchange a chunk's descriptors. Its bytes travel in records, each of which one background thread handles at each end.

| choice | alternative | why |
|---|---|---|
| Coroutines on the `fhv-bulk` threads, each with a transport of its own | The prototype's blocking thread per stream | The simulator runs the same coroutines on its one scheduler. Timeouts, backoff, TLS and credentials are those of every other call |
| A credit is an ordinary call, which the source answers on the connection's thread | A second port with its own cipher | No further port or key, and a source of 0.4 is served by the same code with another method |
| The delay-based window, behind a mutex that only background threads take | A semaphore in shared memory | A killed node would keep its credits, and the simulator has no shared memory |
| A planned chunk pins no segment | Pins until the last record | An aged chunk touches most segments, so slow receivers would stop garbage collection. A frame's checksum depends on its position, so a reclaimed frame fails like a damaged one, and the receiver pulls the chunk again |
| On a disk, a job reads a chunk's frames ahead and another writes them, without touching the bytes | Disk requests per record | The window would take the disk's latency for a queue, and the disk scheduler would not see the requests |

**None of this is built yet, and the alternatives were judged from the code.** The parts are these:

| part | contract |
|---|---|
| Planned payload | The source's store returns the descriptors and a thread-safe reader of any byte range. It holds its files weakly, so it keeps no space. A record that fails verification makes the receiver repeat the pull on the present staged path, which finds lost extents |
| Payload table | The event loop inserts through a queue without a lock. Staged bytes, such as encoded keys or later sorted runs, are readers too, so `fetch_fragment` of 0.4 is served from the same table |
| Record | A call names a payload, an offset and a length. Its reply has the bytes and their XXH3, which the destination checks against the frames that it has filled. The event loop answers one record per connection and second, and thereby rechecks the credential |
| Payload sink | The destination's store reserves and pins a range of the bulk stream, and the background thread frames each record into it. A cancellation closes the sink before it releases the pin, or a late write could reach a recycled segment. Frames that could not be written go to the job that retries after `ENOSPC`. Payloads below 256 KiB still share a write |
| Threads | One thread is estimated to receive 2 GiB/s, so 50 Gbit/s needs three. A chunk goes to the least loaded of as many threads as keep their mean load below 0.6 |

`tests/fault/test_transfer_faults.py` has the faults that any path must pass.

## The baseline

`bench/drain --kinds block --no-aged --data-size 10G --before 3s --link-rate 25gbit --seed 701`, alternately, on an otherwise idle 32-vCPU EPYC VM. Both
binaries ran under the corrected benchmark, and no run had over 2.4 stolen seconds or a violation.

| commit | ratio | all node CPU, s per GiB | p99 of moved volumes before, ms | during the drain, ms |
|---|---|---|---|---|
| 170f430 | 4.11, 4.17, 3.79 | 10.3, 10.4, 9.5 | 13.8, 9.3, 3.2 | 243, 15.0, 11.3 |
| 4469b89c | 4.12, 3.87, 3.89 | 10.3, 9.8, 10.0 | 3.6, 2.9, 2.9 | 108, 11.5, 11.8 |

The two p99 above 100 ms were not traced. Tenants alone keep 17 of those 32 cores busy, polling included, and the drain raises that to 25. A ratio of 1.3 is 1.5 s,
in which the 26 cores that gateways and generators leave supply 4 s per GiB for the moves and the tenants' requests together. The prototype needed
3.1 s on a CPU where 0.4.0 needed 5.1 to 5.5. By that proportion, streams alone reach about 2 on this VM.

The corrected roofline counts the tenants' 3.4% of the links, which lowers every ratio by as much. That is no gain of the product.
