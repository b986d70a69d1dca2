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
