# An audit of the known issues

A developer (a model) compared the [open problems](open-problems.md) and the remainders in [`bugs/`](bugs) with the manual. Seven broken promises had no row of their own in the README,
and no test. Each now has both. None of the seven was run on separate Braid processes in this audit.

The entries below have no row, because the manual states them, or promises nothing about them.

| Entry | Reason |
| --- | --- |
| A coordinator that cannot reach Kafka exits with 1 at a stop. | It cannot confirm the rows, as [jobs](../docs/jobs.md#cancelling-a-job) says. |
| Rows of a partial task wait while their owner loads one split key's row. | [Hot keys](../docs/hot-keys.md#rows-and-slots) states that. A long wait needs faults of both the disk cache and the store. |
| A restarted owner waits for its partial tasks or the store, or has marked keys. | These are [exceptions](../docs/promises.md#exceptions). |
| Expired windows keep the events of an accepted gap in the topic. | Such an event counts [once or not at all](../docs/operations.md#accepted-gaps). |
| The repair of a reverted truncation leaves two needless gaps. | The failure advises a restart first, which is exact. |
| A Kafka outage prolongs a quarantine. A worker without Kafka loses all tasks. A new or starved worker is revoked later. | [Coordination](../docs/coordination.md#partial-failures) states each rule. |
| An earlier release's resident table loads after 30 s. Pages have free rows. | Both are listed [outside the memory areas](../docs/memory.md#outside-the-areas). |
| Rows that earlier input rules misread stay. | An [upgrade](../docs/operations.md#input-rules-after-an-upgrade) corrects no result. |
| Scans, metadata requests, placement and recoveries are slower than their goals. | The manual promises no such speed. |

Single runs without a known cause, and the growth of open scan pages, are unconfirmed. They have no row, since no test shows them.

Two rows have no test: P3 on 64 or more workers needs many machines, and late reads through a new worker [did not show in a script](bugs/isolation-needs-idle-cpu.md).
