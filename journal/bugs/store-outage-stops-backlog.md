# A store outage stops a source with a backlog or a rule switch

**This bug is open.**

**Found by.** The developers (models).

**How it shows.** The partition's events are not published until the store returns, although no task has failed.

**Cause.** The source may pass its stored emit limit, or its proposed [rule switch](../input-rule-switch.md), only after a write.

**State.** No fix was attempted. Without that write, a successor could publish rows that cover less, or replay records under other rules.

**Test.** `PublicationDelayTest` and `RuleSwitchScheduleTest` each have an expected failure.
