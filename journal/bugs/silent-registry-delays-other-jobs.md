# One job's silent registry delayed another job

**Found by.** An independent test.

**How it showed.** Each new schema of a healthy job took 15 to 18 s.

**Cause.** All registries shared four threads, which a silent one held for 5 s a request.

**Fix.** `RegistryRequests` has a queue and up to four threads for each URL.

**Test.** `RegistryRequestsTest`.

**Cost.** Up to four threads for each registry in use.
