# A ranking of the current window got 503 while an owner without a listed key was down

**Found by.** An independent test.

**How it showed.** A hopping view's ranking was read every second without `window_start`. It answered 200 until the next slide, and 503 for the rest of the outage.

**Cause.** Each window has its own poll, which had no result until every owner had reported to it.

**Fix.** The poll of a default window inherits the previous one's list. It omits an owner that has answered neither poll for a second, unless that owner has one of
the listed keys in the new window. `ranked_through` is then null. A read that names its window still waits for every owner, because a past window's list would just be incomplete.

**Test.** `RankingLimitsTest.defaultWindowNeedsASilentOwnerOnlyForAListedKey`.

**Cost.** A ranking query has one more byte, in packet version 9. A window that is read both by default and by name has two polls.
