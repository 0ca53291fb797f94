# The delay between an owner and the topic

## The problem

With [2,001 workers](two-thousand-workers.md) the p99 was 613 ms over HTTP, and 1.1 to 1.3 s in the topics. The run recorded no stages, so this table comes from the code. `r` is a replication round, and `h` a request's round trip.

| Stage | Before, with appends | Now | The least |
| --- | --- | --- | --- |
| Until the owner has the event: fetch, flush, round | Up to 50 + 250 + 31 ms | Not changed here | |
| The owner waits for the confirmation of its last frame | Up to one cycle | The same | The rest of the interval of 100 ms, for a busy key |
| The frame waits in the sink task | Up to 50 ms | The same | A round of 6 ms |
| Until the rows are readable | r + h | 2r + 3h | 2r, [if a late request is to be refused](early-transactions.md) |
| The cycle | The commit + h + 100 ms + the linger of up to 50 | The commit + the longer of 100 ms and 2r | |

A pilot on 296 workers, with appends, supports this. An event reached its owner after 135 ms at the median and 312 at the p99. The topic followed 140 ms later at the median, and 1,133 ms at the p99, which a slow broker caused.
So the schedule decides the median, and the slowest broker the tail: a row can wait for six of its rounds. **With 312 ms before the owner and an interval of 100 ms, a p99 of 500 ms needs rounds of about 10 ms on every broker.**

The metrics `frame_wait_micros`, `commit_micros` and `slow_commits` of each sink task now show its stages.

## The changes

| Change | Gain by itself |
| --- | --- |
| An aligned interval starts when the rows are readable, and the confirmation precedes its end by 50 ms. | In the simulated job of `SlowSinkScheduleTest` with 21 sink tasks and a fast Kafka, a task commits 16 times in 2 s in place of 11. So its cycle fell from about 180 to 125 ms, and its load on Kafka rose as much. |
| The confirmation also waits until the next transaction is nearly open. | With rounds of 100 ms, p50 / p99 went from 702 / 1,133, 824 / 1,470 and 808 / 1,350 ms to 663 / 1,136, 668 / 1,169 and 679 / 1,144. |

The second row comes from alternating runs of [the same benchmark](early-transactions.md#the-cost), while the machine was busier. It repairs a wrong guess. The first change alone made a slow Kafka *worse*, from 539 / 805 and 537 / 792 ms to 621 / 902 and 588 / 855,
because frames came early and aged in the sink task. The first version of the repair put off only the confirmation, so a late frame started a transaction that all other owners missed.

## What was not built

| Option | Reason |
| --- | --- |
| Count the interval from the start of a commit | Two rows of a key could become readable within less than `commit_interval_ms`. The opening of the next transaction needs that time anyway. |
| Two frames in flight, with two transactional ids | It would cut a slow broker's six rounds to about three, and is the largest gain left. It changes R10, the owners' unconfirmed rows and the fence. |
| A transactional id whose coordinator is the partition's leader | Leaders move, the followers would still differ, and each change of the id needs a fence of both. |
| A writer for each partition of a sink task | In a large job, a task has one partition. A lost broker delays the tasks with a replica or a coordinator on it, for Kafka's failover of about 9 s. |
