# An added view under `strict_types` counted records that a new job rejects

**Found by.** A developer (a model), from an unconfirmed lead.

**How it showed.** One of three records overflowed in an earlier view's expression. That view counted two, and an added view three.

**Cause.** Under `strict_types` a failure in one view rejects the record for all, but the sources of added views evaluated only those views.

**Fix.** They also evaluate the earlier views, without sending their deltas (`JobPlan.checkedViews`). The update stores that choice with the group, so it never changes (R1).

**Test.** `JobDefinitionTest`, and `reproductions/upgrade/added-strict-view-counts-rejected-records`.

**Cost.** Such sources repeat the earlier views' expressions, and a function that stops the earlier sources stops them too. The stored field needs format version 6.

**What remains.** A view that an earlier release added keeps its rule, since a replay must count what was published. Changing it for later records needs a
[rule switch](../input-rule-switch.md), which was not attempted: such a source can already have used its only one.
`reproductions/upgrade/added-strict-view-counts-rejected-records --earlier-release` is expected to fail.
