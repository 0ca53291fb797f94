# Records after an upgrade were read under the old rules

**Found by.** The developers (models).

**How it showed.** Up to 2,048 records of each partition that arrived after an upgrade were still rejected or misread.

**Cause.** The switch was rounded up to a block boundary, because `BatchBuilder` selected the rules once for each range of a block.

**Fix.** The switch is the end offset itself, and a range ends there. A block's hot set follows the rules of its first offset, so stored
switches mean what they did.

**Test.** `RuleSwitchScheduleTest` and `StoredFormats1And2IT` expect the exact offset. `specs/rule-switch.pml` fails if a range crosses the
switch.

**Cost.** After the upgrade each source waits at once for one write of the cluster's state. Records that arrive before the source has
started still get the old rules, since nothing records how far the earlier release had read.
