# An update that changed timestamp_unit was refused

**Found by.** An independent tester (a model).

**How it showed.** An update added a view and set `'milliseconds'`. It was refused because an unchanged view with a cast to `TIMESTAMP` had
supposedly changed.

**Cause.** Since casts detect the unit, a view's plan depends on `timestamp_unit`. The compiler took that option from the new file for
stored views too.

**Fix.** A stored view compiles with the unit of its own group's source (`StoredView`).

**Test.** `StoredViewTest.newTimestampUnitAppliesOnlyToTheCastsOfAddedViews`. The script is
`reproductions/upgrade/timestamp-unit-update-refused`.

**Cost.** None.
