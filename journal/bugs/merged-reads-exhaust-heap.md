# The replies to merged reads exhausted a worker's heap

**Found by.** An independent test.

**How it showed.** 100 clients merged ten windows of a view with 16 sketches. Workers with 256 MiB ended with an `OutOfMemoryError`.

**Cause.** An owner answers each query at once, and the limit of 400 KB applied to one reply. The replies to all queued queries collected in the
`Outbox`, which no memory area covers. Plain reads of wide rows had the same mistake.

**Fix.** `ReadBudget` limits one step of an event loop to 4 MiB of large rows and 16 MiB of merged accumulators. Further keys are unavailable in their
reply, and the asking side repeats them. Rows of up to 256 bytes are always answered. A key now also takes one reply in place of one for each owner.

**Test.** `ReadServerTest`.

**Cost.** Beyond the budget, a read takes a further round trip.
