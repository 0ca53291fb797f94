# An upgrade changed published rows without a new version

**Found by.** An independent tester (a model).

**How it showed.** A job of f62751a had published `CAST(MAX(seen) AS TIMESTAMP)` as null. After the upgrade, HTTP served the same version with a time.

**Cause.** Outputs were always evaluated under the newest input rules, which accept more spellings of a time.

**Fix.** When a job without rule switches is opened, its views get a language version of their own, which selects the first rules for their outputs.

**Test.** `StoredViewTest.outputOfAJobWithTheFirstInputRulesKeepsItsValue`.

**Cost.** Outside its aggregates, such a view never accepts the new spellings. A job that da05373 has already upgraded keeps the values that it has
served since.
