# One record under UNNEST ended two workers and failed its source

**Found by.** An independent test.

**How it showed.** A record had 10,000 tags, and either a line of 4 MB that the view also unnested, or a description of 900 KB that it concatenated with each tag.
The source's event loop hung until the watchdog ended its worker, and then a second one.

**Cause.** The limits counted rows and the bytes of keys and values, but not what the inner programs read, which is the product of the rows and the size.
A batch also checked its deadline only once in 32 records.

**Fix.** Under the input rules V5, `WorkLimit` counts the bytes that each step of an inner program reads for a record, and the step fails beyond 64 MiB.
A batch with an UNNEST checks its deadline after every record.

- A count for each view would not do. Views share steps, so a cheap view would keep running the steps of a rejected one. A count for each join would let one view reject
  a record for another. A failed step needs neither, since the existing rules for failures reject only the views that need its value.
- `TRY_CAST` would have turned that failure into NULL, and so into a wrong row. It now passes it on.
- Decoding an element only once would have fixed the first record, but not the second.
- A stored view may have counted such a record, slowly, and a replay must count it again (R1). So those views take V5 through a [switch](../input-rule-switch.md).

**Test.** `UnnestLimitTest.costlyRecordIsRejectedOnlyForTheViewsThatNeedTheExpression`, and `overdueStepEndsAfterOneRecord` and `storedViewSwitchesToTheWorkLimit` in `UnnestBatchTest`.

**Cost.** Records beyond the limit are rejected. The sources of stored views with UNNEST wait for one write of the cluster state after the upgrade. A record that is in the
topic before that switch still has no limit, and needs a skip if it stops its source.

A second independent test multiplied the limit by [200 expressions](many-expressions-end-workers.md).
