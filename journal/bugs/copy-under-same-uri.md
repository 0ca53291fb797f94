# A copy under the same URI writes to the original's result topics

**Found by:** The developers (models).

**How it showed:** Rows lowered their key's version, for example from 250 to 52 (`reproductions/known/copy-under-same-uri`).

**Cause:** A topic's owner was identified only by the store's URI.

**Fix:** Each sink has a [claim](../copied-stores.md#claims) in Kafka, which a cluster with mostly new coordinators verifies
before it writes.

**Test:** `ClaimProtocolTest`, `SameUriCopyIT` and `UpgradeIT`.

**Cost:** Sinks start about 7 s later after most coordinators were replaced.

**What remains:** Claims cannot tell the clone of a running virtual machine from its original, since both have the same identity
tokens. An earlier release holds no claim, so it is not excluded if it is down while its copy writes the first rows. The sinks'
mutual fencing stops one side in both cases.

## Why those two cases have no fix

**A clone of running machines.** In one history, all machines of a cluster are paused for a minute and resumed. In the other, they keep running, and their memory and disks
are cloned at the same instant and resumed a minute later with a copy of the store. The resumed processes have equal states in both, including every token, producer epoch and random seed.
Each request of the clone is one that the paused cluster would send, so neither Kafka nor the original can tell which sender is the copy. The paused cluster must be allowed to
continue. A check for another writer can only follow the other's activity, and the clone can be taken, or the other can act, between any check and the read or write that it
guards. The safest behaviour is to stop one side once the sinks keep fencing each other, which `OtherWriterDetector` does. A stricter detector would shorten that time, but not remove it.

**An earlier release that is down.** In one history, a cluster of 0.2 or earlier stops, and its store is upgraded on new machines. In the other, its store is copied first, and the old cluster returns later. The new
cluster sees the same store and the same Kafka in both, and must write in the first. The returning code checks no claim, and initializes its producers unconditionally. Only a
change of Kafka's ACLs could stop it, which Braid may not make.

`ClaimProtocolTest.coordinatorsWithTheSameHeldClaimDoNotContestIt` has the schedule of the former expected failure. It is also the schedule of two coordinators of one cluster.
