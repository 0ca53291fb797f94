# A store outage stops a source with a backlog or a rule switch

**This bug is open.**

**Found by.** The developers (models).

**How it shows.** The partition's events are not published until the store returns, although no task has failed.

**Cause.** The source may pass its stored emit limit, or its proposed [rule switch](../input-rule-switch.md), only after a write.

**State.** No fix was attempted. Without that write, a successor could publish rows that cover less, or replay records under other rules.
These options for the emit limit were reasoned through, and not built:

| Option | Why not |
| --- | --- |
| A successor trusts no limit after its worker was lost, so the source may pass it. | Every loss of a worker during a backlog would make all recovering tasks wait for that backlog. |
| The receivers' cursors show that the limit was passed. | The receivers that know it can fail together with the source. |
| A majority of the coordinators releases the limit in memory, and stores that with the next epoch. | It seems safe if a restarted coordinator releases every limit. It needs new control messages and a new clause of R7 with its model. |

**Test.** `PublicationDelayTest` and `RuleSwitchScheduleTest` each have an expected failure.
