# Reads during ingest

## The problem

The target is 200,000 single-key requests/s at a p99 of 10 ms, and 2 million keys/s in batches, on the 8 cores that also ingest
500,000 events/s. Nothing measured it. `bin/braid-benchmark reads` now does, at a fixed rate and without pipelining. Every figure
here is one run on a shared machine, where other changes to the engine landed between runs.

## The first run measured the compiler

After 12 s of warm-up the cluster served 100,000 of the 200,000 requests/s, with a p99 of 4.4 s. I expected the futures and the
HTTP codec in the profile. Its largest item was C2, at 34% of all CPU, since four JVMs compile the same code on the same cores.
After a minute that share was 3%. The warm-up is now 20 s for each load.

## The floor

At 200,000 requests/s, system calls take 32% of the engine's CPU, or 11 µs a request: one read and one write on the client's
socket, and a share of the packets between workers and of the wake-ups. That is 2.2 cores, and ingest takes about 2. Reads as a
whole take 5.2 cores, or 26 µs each, so they are 2.4 times above that floor. The rest is spread thinly: no method of the read
path has over 3.5%.

## Changes

The gains are the CPU of the affected methods in profiles, because whole runs vary by more than any of them.

| Change | Part | Before | After |
| --- | --- | --- | --- |
| A reply is written into one buffer, with a precomputed head, instead of through Netty's encoder | Encoding a reply | 3.0 µs a request | 1.3 µs |
| A batch reads and formats each repeated key once | Formatting | 610 ns a key | 390 ns |
| | The owners' look-ups | 520 ns | 420 ns |
| The same, and no charset encoder for a key without surrogates (not measured apart) | Parsing | 280 ns | 190 ns |

Before, batches reached 1.88 million keys/s with a growing queue, on JVMs that had run for about 40 s. Afterwards both rates
are sustained. I did not run the old code at 200,000 requests/s on warm JVMs, so how much of that is due to the changes is not known.

## The p99 is missed

It is 19 ms for single keys, and 35 ms for batches. At 100,000 requests/s it was 10 to 11 ms, with TLS.

Each worker paused 8 times in 30 s for garbage collection, for about 15 ms. A read needs two workers and a batch all four, so about
1% of the requests meet a pause, which made it the obvious cause. With `-XX:MaxGCPauseMillis=5` the pauses fell to 6 ms and became
four times as frequent, and the p99 was 18 and 44 ms. So that is not the lever, and the setting stays.

The remaining suspects are not tested. The engine is at 87% of its cores with more busy threads than cores. And a read visits
event loops three times, each of which may be in a 10 ms slice of ingest. Shorter slices would cost throughput. Clients that send
each key to its owner would save the hop between workers, but need the placement.

## Sending before the loop's own work

A query or an answer waited in the outbox while its loop wrote other replies and stepped its tasks. Socket writes alone
were 22% of a profile. A step now sends those messages first, then writes the completed replies, then steps the tasks. One run of
each on an idle VM, as p50 / p99 / max in milliseconds:

| Load | Before | After |
| --- | --- | --- |
| 200,000 single keys/s | 90 / 311 / 333, at 192,000/s | 5 / 26 / 52 |
| 2 million keys/s in batches | 17 / 114 / 156 | 10 / 101 / 150 |

That does not prove a gain. Both runs used over 7 of the 8 cores, where a small difference in speed moves the tail a lot, and their
workers [may have been uneven](cost-per-event.md#an-uneven-benchmark). Both are worse than the figures above, and the cause is not
known. A guess for batches: at 5,000 requests/s a worker, the compiler's threshold of 100,000 calls is reached just as the window
starts. The head of a 404 is now precomputed too, which was 0.5% of the profile.
