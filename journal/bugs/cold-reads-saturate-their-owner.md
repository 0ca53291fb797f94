# Repeated queries for cold keys saturate their owner

**This bug is open.**

**Found by.** The developers (models), in [a benchmark's final check](../state-beyond-memory.md#cold-reads-collapse-under-many-clients). That check passed when it was repeated with 2 million events.

**How it shows.** One worker with one event loop and 1 GiB had 12 million rows. Clients read batches of 5,000 random keys with a timeout of 10 s, on four cores of an overloaded machine.
32 clients got less than half the rows a second of four, and about 70% of their keys were `unavailable`.

**Cause.** Each repetition of a read queries all keys that it still lacks, although the owner loads only some hundreds at a time. In a profile with the attempt below, those queries took 60% of the event loop, and the disk threads were nearly idle.

**Attempt.** A read that lacked 256 keys or more waited 4 µs for each key that the loop's other reads lacked, and at most 250 ms. It was not kept, because one round of all queries takes longer than that.
Longer waits would outlast the protection of loaded rows from eviction. Each figure is one run.

| Rows a second | 4 clients | 16 | 32 |
| --- | --- | --- | --- |
| Unchanged | 19,300 | 15,300 | 7,300 |
| With the wait | 19,600 | 23,100 | 7,000 |

The fix to try repeats only a rotating part of each read's keys, whose size follows the results of the last repetition.

**Test.** `ColdReadLoadTest` is expected to fail.
