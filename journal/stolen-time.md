# Workers whose time is stolen

## The problem

[The third run on 272 workers](two-hundred-seventy-two-workers.md#run-3-on-4e24a3d3) failed P3 and P4 on a few machines that lost 23 to 60% of their CPU time on average, and up to 88% for two seconds.
Its logs give these times from a task's assignment until it ran:

| Target | Moves | Median | Slowest |
| --- | --- | --- | --- |
| A replacement's first task | 10 | 1.24 s | 2.4 s, with 16% stolen |
| Its later tasks | 192 | 0.29 s | 4.1 s, on that same machine |
| All others, mostly recoveries | 292 | 0.42 s | 8.7 s, on a saturated machine with 23% stolen |

I had expected cold code to explain the first task's second. But the replacement whose log I read had finished its warm-up, and the next task took 0.25 s three seconds later. What only the first task does
is connect to 32 source workers. That is an inference: the handshakes were not timed.

Two workers were relieved for thread lags of 0.9 and 1.3 s. The second had until then kept its keys within P3 for 100 s. Two others were revoked during the job's start, after 3.6 s without a heartbeat, and
rebalancing later moved their 40 tasks back to that saturated machine.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| How replacements get tasks while a machine is lost every 30 s | [Their share after a minute](move-budget.md#rebalancing) is 4,560 planned moves in ten minutes at 2,000 workers, or 11% of the tasks, and three writes of the state for each batch. No fault excuses their pauses. | The next lost tasks fill them. A healthy task moves only off a worker with 1.25 times its share, or once the failures have ended. |
| Whether a replacement comes before a worker of the task's group | It would fill sooner, but with about ten groups in place of two. Not built. | The group first, up to 1.1 times the mean. |
| When a target is ready | A standby epoch that subscribes early would displace its predecessor ([planned moves](planned-moves.md)). | Every source worker has answered a probe, and the target has not been contended for 20 s. |
| How a recovery avoids contended workers | As the first criterion, it would send a lost machine's 240 tasks to the one quiet machine of a burst. | They count as having two restores more. |
| When a contended worker is relieved | The lag is the maximum of 2 s, so two stalls of 500 ms had sufficed. | 1 s throughout 10 s, and never for stolen time alone. |
| The timeout at a job's start | A longer timeout for all would delay every failover. | 10 s after a worker's first tasks of a new job, which have published nothing. |

The first version sent lost partial tasks to replacements that were seconds old, because their racks had no partial task. `TwoThousandWorkersTest` found that.

## Figures

`TwoThousandWorkersTest` has 1,950 small workers and 40 large ones. It loses and replaces 19 machines of 12 workers.

| | |
| --- | --- |
| Targets of a lost machine's tasks | Over 150, with at most two each |
| Time to revoke the workers and place the tasks, on a shared core | 35 to 61 ms, and 170 ms for the first |
| Tasks on the original small workers in the end | 20 to 24 |
| On the replacements | Mostly 6 to 12 |
| Pairs of a worker and a sink task | 4,300 before, 4,667 after |

The thresholds come from that one run's logs. In a later run on 358 real workers, whose store collapsed, the coordinators logged no relief and no revocation of a healthy worker. That run
made no planned move, so the rules for moves have run only in simulated time.

## An overloaded server of the store

In a later run, one of four MinIO servers accepted no connection for about 50 s. The 66 workers that used it looked cut off, and 52 were revoked together. Their 1,041 tasks had all been publishing, and then needed
the overloaded store for their restores. Events were 30 s late.

| Option | Result |
| --- | --- |
| Count any response as an answer | It would not have helped, since there was none. A success now replaces the probe anyway, which saves up to 200 requests a second at 2,000 workers. |
| Never revoke for the store | A worker with a wrong mount would keep tasks that can store no checkpoint. |
| Revoke one worker at a time | It only spreads the same restarts over time. |
| Revoke a single silent worker as before, and several only after 5 minutes | Chosen. A task that is restoring there moves alone. |

An owner that publishes, but needs the store for a cold key or to free memory, now waits up to those 5 minutes.
