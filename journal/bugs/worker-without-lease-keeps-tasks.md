# A worker without a lease keeps its tasks

**Found by:** An independent tester (a model).

**How it showed:** With one of three coordinators dead and one link to another cut, a worker published nothing for as long as the
cut lasted, and was listed as `live` (`reproductions/core/worker-without-lease`).

**Cause:** A lease needs two grants, and a revocation two suspicions. The worker got one of each, because a heartbeat did not say
whether its sender had a lease.

**Fix:** Each heartbeat says so. A coordinator suspects a worker that has had no lease for 5 s while other workers had one
(`LeaseLapseTracker`). Their leases show that a majority grants, so an outage of the coordinators still revokes nobody. A session
gets tasks only once it has reported a lease, and one that never had tasks is not revoked.

The first attempt let a new session take tasks during its first lease period. A drain then chose the worker that had just
rejoined, and waited for a preload that it could not report.

**Test:** `CoordinatorLinkTest` cuts each link in each direction, with each other coordinator dead in turn. It then checks that
all tasks publish, a drain ends and a lost worker is replaced.

**Cost:** Five bytes in each heartbeat with three coordinators, and one more heartbeat when a session gets its first lease.

**A later fix:** If one of three coordinators was dead and the other two could not reach each other, nobody was revoked. Workers now
[relay their statuses](coordinator-exit-pauses-all-jobs.md) (`lostWorkerIsRevokedWhileTheTwoSurvivingCoordinatorsAreCutApart`). R12 is unchanged,
since it already lets a status be delayed or repeated. A paused coordinator's resumption depends on timing, and counts only direct statuses.
