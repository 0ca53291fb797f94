# A healthy owner waited for the read-back of a failed one

**Found by.** A review of what one owner can add to a sink's shared work, after [its lookups were batched](snapshot-lookups-stall-sink.md).

**How it showed.** In the simulation, a restarted sink wrote no row of a healthy owner until it had read everything since a failed owner's checkpoint. In a rack loss that is 30 to 53 s of the topic,
and such rows were up to 6 s late. How much of that was the scan was not measured.

**Cause.** A sink ran one scan at a time, for the union of all waiting owners' ranges. A healthy owner needs only the records since its last confirmation.

**Fix.** Owners that need at most 32,768 offsets share a scan of their own, which runs beside the long one. The failed owners still wait for their read-back.

The review found no other unbounded wait. An owner has one frame in flight, of at most 1 MiB and at most its share of 8 MiB. A transaction takes at most 8 MiB of its JSON, and frames are taken in order of arrival.
A frame joins a transaction only after its scan, its lookups and its version check.

**Cost.** The short range is read twice, and a second buffer of up to 12 MiB is reserved during the short scan if the `sinks` area has room. The gain was not timed on real processes.

**Test.** `RecoveryWorkTest.healthyOwnerDoesNotWaitForTheScanOfAnOwnerThatFailedWithTheSink`.
