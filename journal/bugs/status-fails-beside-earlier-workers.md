# A job's status failed beside workers of an earlier release

**Found by.** `UpgradeIT`, in one run.

**How it showed.** A new coordinator on the store of f62751a answered a job's status with 500 for a few seconds after its start.

**Cause.** It polled the stored workers, which still ran that release. Their statistics lack three collections, which were then null.

**Fix.** Absent collections are empty.

**Failed attempts.** Polling only after `cluster up` had returned did not reproduce it in eight starts. Polling during the start did.

**Test.** `EarlierStatisticsTest`.

**Cost.** None.
