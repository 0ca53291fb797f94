# `braid backup` never completed while tasks kept restarting

**Found by.** A review, and an independent test.

**How it showed.** Every owner had its backup after 13 s. With one restart every 4 s, the command still timed out.

**Cause.** A task remembers a request for one epoch, and the command needed one poll in which all tasks were complete.

**Fix.** The coordinator that answers the polls remembers each task that has once been complete.

**Not fixed.** The requests are not paced, and each task reads its whole backup again. By calculation that takes 52 minutes at 15 GB a worker, which needs a longer `--timeout`. A restarted task still verifies its backup once more.

**Test.** `CompletedBackupsTest`.
