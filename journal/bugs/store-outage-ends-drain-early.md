# A store outage ended a drain after 10 s

**Found by.** An independent tester (a model).

**How it showed.** One of two workers got SIGTERM during a store outage of 25 s. It exited with code 1 after 10 s, and its keys were
unavailable until the store returned.

**Cause.** A worker gave up if its drain was not stored within 10 s, although its tasks still published.

**Fix.** Only a worker without tasks does so. Another one waits for as long as it has a lease, up to `--drain-timeout`.

**Test.** `ShutdownScheduleTest.exitOfOneWorkerOutlastsAStoreOutage`, and `reproductions/upgrade/store-outage-ends-drain-early`.

**Cost.** If a whole cluster stops during an outage, its workers exit about 5 s after the coordinators, which wait for 30 s.
