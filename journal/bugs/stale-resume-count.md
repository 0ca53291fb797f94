# A cancellation just after a resumption got a false 409

**Found by.** An independent tester (a model), in 5 of 188 cancellations.

**How it showed.** With the link c0-c1 cut, c0 resumed a job, and c1 then refused the `resume_count` of its own status.
`reproductions/known/stale-resume-count` showed that in 17 of 20 rounds.

**Cause.** c1 answered the status from memory, and read the store before the cancellation.

**Fix.** While a peer is unreachable, a coordinator reads the store before it reports a job as stopped or absent. After 500 ms it answers from memory.

**Test.** `CoordinatorLinkTest.refreshedStatusCountsAResumptionBeyondACutLink`.

**Cost.** Such a status takes one read. It can still be outdated with a slow store or link, or in the first 450 ms of a cut. The 409 changes nothing, and the command can be repeated.
