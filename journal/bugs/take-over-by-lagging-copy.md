# A copy that takes over while it catches up lowers versions

**Found by:** An independent tester (a model).

**How it showed:** After `braid repair --take-over`, all 100 keys fell in the result topic, for example from version 8,010 to
7,086 (`reproductions/upgrade/take-over-by-lagging-copy`).

**Cause:** The heads of R7 cover only what this cluster has sent. The original had published beyond them, and beyond a copied
checkpoint's emit limit.

**Fix:** A coordinator that acquires a claim stores the input's last stable offsets with it. An owner sends that sink no row while
the claim is not held, and afterwards none until its deltas and the rows of its partial tasks cover those offsets
(`ClaimBarrier`). That also covers a copy under the same URI, which acquires claims without an operator. The offsets are removed
once every task has caught up.

Restarting all tasks instead would have needed an order, sources first, and would have restarted them twice after every
replacement of a cluster.

**Test:** `ClaimScheduleTest`.

**Cost:** After most coordinators were replaced, result topics get no rows until the claims are verified, which takes about 7 s,
and until the job has worked off its backlog. A source that is down then delays all rows, and a cancellation in that time reports
undelivered rows. HTTP reads are not delayed.
