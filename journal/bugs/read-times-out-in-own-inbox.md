# Reads through a busy worker timed out although their replies had arrived

**Found by.** The developers (models), in black-box seeds 338471 and 553901.

**How it showed.** While a worker without idle CPU time recovered tasks, polls with `timeout_ms` of 100 took 0.4 to 0.8 s, and healthy keys were
`unavailable` for about 3 s. `reproductions/known/recovery-without-idle-cpu` showed the same, with five such polls in a row.

**Cause.** Queries to local owners and all replies wait in the event loop's inbox, and that time counted toward the timeout. The first reply after the
timeout ended the read, although the others were queued right behind it. So every read failed while the inbox took longer than the timeout.

**Fix.** The reply to a first query counts as missing only once the loop has twice handled all that was queued, starting 100 ms after the read began. No query is repeated
before that. In the script, those polls now return their rows. They can still be [late](isolation-needs-idle-cpu.md).

**Failed attempts.** The first version queued an inbox entry for each read, and the second still queued them for reads whose owners had all answered.
With those, failover seed 1000000061 missed its bound by 65 and 32 ms. That seed starves a sink's worker [below the threshold for a
relief](impaired-workers-keep-tasks.md), so its transactions are 1 to 2 s apart, with and without this fix. It passes only by their timing, and any
change of the trace can make it fail.

**Test.** `ReadTimeoutScheduleTest.healthyKeyIsReadableThroughABusyEventLoop`.

**Cost.** A read of a silent owner can outlast a short timeout by up to three times the inbox's delay, which is about 2 ms in all on an idle loop.

A [later fix](reads-outlast-timeout.md) removed that cost, and covers the pages of exports.
