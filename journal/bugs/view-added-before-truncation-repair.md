# A view that was added between a truncation and its repair counted less

**Found by.** An independent tester (a model).

**How it showed.** While a source was `failed` after a truncation, an update without `start_from` was accepted. After the repair the views counted 200 and 100.

**Cause.** The check of an added view's start read only the accepted gaps.

**Fix.** It also reads the sources' stored and reported input losses (`JobStatus.truncatedSources`), from the same snapshot as the gaps.

**Test.** `AddedViewTest.unrepairedTruncationRequiresAStatedStart`, `RepairScheduleTest.statusListsATruncatedSourceUntilItsRepair`, and
`reproductions/operator/view-added-before-truncation-repair`.

**Cost.** None.

**What remains.** The check cannot see a truncation that no source has reported yet.
`RepairScheduleTest.statusListsATruncationWhileItsSourceIsDown` is expected to fail.
