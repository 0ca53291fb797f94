# Input limits under a small heap

## The problem

Every limit was documented, and tested one request or one record at a time on a large heap. To see whether they hold together,
two workers with 256 MiB of heap ran the main job while a script sent input at and beyond each limit.

## What happened

| Input | Before | Change | After |
| --- | --- | --- | --- |
| 12 clients, bodies of 16 MB with one string | Heap exhausted | A limit on strings, and budgets that follow the heap | 400 or 503 |
| 6,000 connections, each with 64 KiB of an unfinished request line | Direct memory exhausted | One connection for each 256 KiB of heap | The excess is closed |
| 150 connections, each pipelining 100 waiting reads with 30 KB of target and headers | Heap exhausted | Headers are dropped after routing, and long targets count like bodies | The worker keeps serving |
| Bodies with 1,000 long keys, 980,000 tokens or a long job file; 60 clients with full batches; 17,000 idle connections; replies left unread | The worker kept serving | | The same |
| Records of 16 MiB; of 17 MiB; nested 1,000 and 100,000 deep; empty; tombstones | Not run | | Counted, or rejected with the reason |
| A record of 200 MiB in a small zstd batch | Not run; the limit was the whole heap | A sixteenth of the heap | The source stops and names the limit |
| 20,000 distinct keys of 16 KiB in two views | Heaps of 256 MiB, 512 MiB and 1 GiB exhausted | See below | Exact with 512 MiB. For 256 MiB see below. |

Reading the code showed one more gap: a finished reply counted against its budget only when it was written, so replies could
pile up behind one waiting read. They now count from their completion.

For connections, a budget of bytes would have kept the limit at 16,384. But Netty's decoder keeps its line buffer for the life
of a connection, and the sizes of its buffers are not visible from outside. A count is cruder, and easy to state.

## Long keys

I expected the output buffers. Heap dumps showed checkpoints instead, whose cost was estimated for short keys. A changed key
exists in the snapshot, whose buffer doubles as it grows, then in the encoded entries and in the segments. Counting four
copies of each byte beyond the 64th was not enough by itself: 1 GiB was still exhausted, now by the metadata, which lists every
key that the sink has not confirmed, up to 65,536 for each edge. That threshold now shrinks with the mean key length, and such
keys spill without waiting for the sink to stall. The second change was not run without the first.

That left 512 MiB exhausted. The next steps each began with a heap dump, summed by the field that retains each array. The
input was a backlog of those keys in 8 partitions, compressed with zstd. Then it was sent again, and one of the two workers killed.

| The dump showed | Change | Result with 512 MiB |
| --- | --- | --- |
| Up to 81 MB of decompressed batches, and 74 MB of builders' buffers | Decompression in windows of 256 KiB; batches of 1 MiB; frames and decoding jobs follow the heap; a sink's scan keeps digests of long keys. Not run apart. | The backlog passed, in 103 s. The survivor was exhausted. |
| Only 231 MB live | G1 gave each batch of just over 1 MiB two regions. A batch now ends at about 400 KiB. I had also divided a round of spilled rows by the key length twice. | Exhausted sooner |
| Checkpoint metadata of 16 to 28 MB | A round of spilled rows was larger than a frame, so the queue grew with each round. The slow rounds had hidden that. A full edge now takes none, and credit follows the heap. | Exact, in 11 s and 22 s |

That version was also exact with 384 MiB (uncompressed input) and with 256 MiB (20 s and 45 s). It is not pleasant: the
survivor had 115 full collections with 512 MiB and 312 with 256 MiB, probably because segments and checkpoints are still humongous
objects. The oversized record right after those keys, which had exhausted 1 GiB, was not run again. It is now refused from its
length field, before any allocation.

That version shrank frames and the limit on pinned rows below 2 GiB, for short keys too. Black-box runs with 256 MiB on an
overloaded machine then had rows 23 and 27 s late in the topic. I suspected early spilling, without proof. So the row limit is
constant again, long keys weigh more against it, and frames shrink only below 1 GiB. The next run, on cores of its own, had at
most 542 ms. With 512 MiB the long keys are still exact, in 15 s and 19 s. With 256 MiB the backlog passes, but **the survivor
with all 40 tasks is exhausted again**. A dump of nearly that version has 16 MB of restored metadata that is never released,
14 MB of lookups' keys and about 40 MB of the eight sources' own buffers.

## Decoders

Fuzzing packets, reads, control messages and hot-set metadata, 5,000 mutations for each sample, found nothing: every count is
checked against the remaining bytes in one place, `ByteReader`. Checkpoint objects had such a test already.
