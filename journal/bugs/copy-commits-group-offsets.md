# A copy commits offsets to the original's consumer group

**Found by:** An independent tester (a model).

**How it showed:** The copy of a job without a sink moved the group from 5,000 to 317,440. The original failed once the records
below that were deleted (`reproductions/upgrade/copy-commits-group-offsets`).

**Cause:** Only a result topic named the store that owns it.

**Fix:** The job stores the URI that owns its consumer group, and a cluster with another URI commits nothing. `braid repair
--take-over` moves it, also in a job without a failed task. A job of an earlier release gets the URI at which this release first
runs it.

**Test:** `CopiedConsumerGroupIT`.

**Cost:** After a store has moved, jobs without a sink need the take-over too.

## The same URI, or a store of an earlier release

The URI does not tell those copies from their original, and a job without a sink has no claim, because it needs no permission for transactional ids.

**Fix:** Each commit's metadata has hashes of the coordinators' directory ids and a random value. A cluster whose coordinators are mostly
replacements reads the group before it commits. It overwrites another cluster's offset only after 25 s without a change, and not within 10 minutes of a change that it has seen.

| Option | Verdict |
| --- | --- |
| A new group after each takeover | It is exact, but every reboot of all machines would break the operator's dashboards. |
| Join the group as a member | Kafka would then refuse the other cluster's commits, but every source would need the member's generation. |
| Commit the lower of the two offsets | It needs no original, but the higher cluster is invisible while it is silent, so the group can still pass it. |
| A nonce for each worker | Every moved source would wait 25 s, during which the copy would take over. |
| **The cluster's signature in the metadata** | Chosen. A moved source commits at once, and an idle original stays visible. |

**Test:** `OtherCommitterDetectorTest` and the last step of `CopiedConsumerGroupIT`.

**Cost:** One more request for each commit after a takeover. After a move, the first commit takes 30 s, and a stop within that time leaves the earlier, lower offsets.

## A stopped original

An audit noted that the signature tells a reboot from new data directories, so waiting for an operator no longer affects every reboot.

**Fix:** In a job without a sink, no worker overwrites an offset with another cluster's signature. `braid repair --take-over` commits the group's offsets again
without a signature, after which the rule of 25 s applies. So it needs no stored field, and a running original, which signs again, keeps its group.

**Test:** `OtherCommitterDetectorTest.onlyTheCompleteSignatureOfAnotherClusterConflicts` and `CopiedConsumerGroupIT`.

**Cost:** After most coordinators have lost their data directories at once, the group of a job without a sink stands still until that command.

## Why the rest has no fix

An earlier release signs no offsets. While such an original is stopped, the copy finds the same store, URI and Kafka as an upgrade of the original on new machines, which must commit.
An original that is paused or cut off throughout the observation looks like a stopped one. So does an idle one, whose commits
are all alike, until its offset changes. No task reads these offsets, so no row depends on them. If an operator deletes input by them, the original's sources stop and name
the offsets. The promises state that assumption, and the script with `--earlier-release` shows what happens without it.
