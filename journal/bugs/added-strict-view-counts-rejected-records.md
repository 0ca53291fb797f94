# An added view under `strict_types` counted records that a new job rejects

**Found by.** A developer (a model), from an unconfirmed lead.

**How it showed.** One of three records overflowed in an earlier view's expression. That view counted two, and an added view three.

**Cause.** Under `strict_types` a failure in one view rejects the record for all, but the sources of added views evaluated only those views.

**Fix.** They also evaluate the earlier views, without sending their deltas (`JobPlan.checkedViews`). The update stores that choice with the group, so it never changes (R1).

**Test.** `JobDefinitionTest`, and `reproductions/upgrade/added-strict-view-counts-rejected-records`.

**Cost.** Such sources repeat the earlier views' expressions, and a function that stops the earlier sources stops them too. The stored field needs format version 6.

**What remains.** A view that an earlier release added keeps its rule, since a replay must count what was published.
`reproductions/upgrade/added-strict-view-counts-rejected-records --earlier-release` checks that it counts every record once, also after a restart.

**Failed attempt.** The sources of such a view got a [rule switch](../input-rule-switch.md), from which on they checked the stored plans of the earlier views. The script then passed.
But where an earlier view cast text to BOOLEAN, the added view counted one of `true`, `yes`, `t` and `1` after the upgrade. Without the switch it counts all four, as a new job does.
So the attempt dropped valid records from a stored view, and was undone.

An exact check needs the earlier views' plans in the current dialect, and the cluster does not store the SQL text. A stored plan does not determine that plan either:
under da05373, `CAST(s AS CHAR)` and `s` compile to the same expression. Adding the view again under a new name gives it the rule of a new job.

## Why no fix exists

*Records before the upgrade.* The view has published rows that count them. Removing one lowers a version, which P2 forbids.

*Records after the upgrade.* Take two strict jobs of da05373. The first view of A is `SUM(CAST(CAST(s AS CHAR) AS BIGINT))`, and that of B is `SUM(CAST(s AS BIGINT))`.
Both then add a `COUNT(*)`. That release compiled the two sums to one plan and stored no text, so the cluster state and all checkpoints are equal.
Now `{"s":"1x"}` arrives. A new job of A keeps one character and counts the record, and a new job of B rejects it. No node can tell which file it runs.

The safest behaviour is the present one. The view keeps the meaning with which it was created, and counts exactly the records that are valid for its own
expressions. The alternative drops valid records, as the failed attempt showed.

An audit proposed to switch the rule once an update has supplied the SQL text. That text is checked only against the stored plans, so job A accepts the file of B and the reverse. The switch would also keep the records that the view has already counted,
so its rows would equal neither a new job's nor those of its own earlier rule. The same update can add the view under a new name, which is exact for all the input that Kafka has.
