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
and until the job has worked off its backlog. HTTP reads are not delayed.

## Bugs that the barrier caused

| Bug | Found by | Fix | Test |
| --- | --- | --- | --- |
| An owner waited for ever for a partial task whose markers were covered, because that edge closes and reports no later cursors. | The developers (models) | A partial task without markers no longer counts. | `ClaimScheduleTest` |
| A cancellation during the acquisition never ended, because the stopped sources did not reach the offsets. | Two independent testers (models) | Stopping sources read up to the offsets (`StopOffset`), and the stop waits for their new reports. If the offsets are a backlog away, it [ends with undelivered rows](blocked-sink-delays-cancellation.md). | `ClaimScheduleTest`, `upgrade/cancel-hangs-after-coordinator-reboot` and `-replacement` |
| After most coordinators were replaced, one held source stopped the whole topic. | An independent tester (a model) | No sink task starts while the claim is contested. If all of them still run, the previous holder was this cluster, so no offsets are required. | `upgrade/held-source-stops-topics-after-replacement` |

The barrier also missed the rows that the previous holder [wrote after the acquisition](previous-holder-writes-after-acquisition.md).

## What remains

If a sink task has restarted too, a source that is down still delays all rows. The cluster may then be a copy, and any row without that
partition's events could lower a version. `ClaimScheduleTest.rowsOfOtherPartitionsAreWrittenWhileASourceIsDown` is expected to fail. A replay task could
serve the partition up to the offsets, but that was not built.
