# A page of another origin learned exact counts

**Found by.** An independent tester (a model).

**How it showed.** In 16 `no-cors` requests with `min_version`, a page computed a key's count from their durations.

**Cause.** Such a request has no `Origin`, which was all that `OriginGuard` checked.

**Fix.** It also refuses a request whose `Sec-Fetch-Site` is neither `same-origin` nor `none`.

**Test.** `HttpServerTest.queryWithoutAnOriginMustNotComeFromAnotherSite`, and `reproductions/http/cross-origin-reads`.

**Cost.** A link from another site to a JSON route of an unsecured cluster gets 403. A link to the dashboard still works.
