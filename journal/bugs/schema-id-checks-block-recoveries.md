# A denied or reused schema id blocks recoveries

**Found by:** An independent test of the limit on comparisons of schema ids. Both cases are open.

**How it shows:** The registry answers 403 for one stored id, and the worker restarts. The keys of other partitions get 503, and `braid cancel` waits. The same follows if a record with a reused id arrives while its source is down, and the advised `braid repair --accept-loss` is refused.

**Cause, from the code:** A source lowers its head only to a record whose schema is not stored, since no earlier epoch can have passed that. An earlier epoch may have passed these records, so every recovering owner waits for them.

**Why the wait was kept:** Before it, a 403 counted as an answer, and a reused id gave wrong sums in a job that stayed `running`. The first case is the price of that fix, and ends when the registry permits the request.

**Fixes left to try:** Treat a lasting denial as an outage for the records below a recovery's head. Lower the head to a failed record once no cursor, emit limit or result row exceeds it.
