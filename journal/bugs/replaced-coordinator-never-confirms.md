# A replaced coordinator confirms no revocation while another is down

**Found by:** An independent tester (a model).

**How it showed:** Two of three coordinators were lost, and one returned with a new identity token. The tasks of the next lost
worker stayed `restoring` until the third returned (`reproductions/upgrade/replaced-coordinator-never-confirms`). The exit watcher
hides this for a killed process, so the script now pauses the worker.

**Cause:** A replacement confirmed only after a majority of the other coordinators knew of it. Its predecessor and the missing
coordinator could otherwise still grant a lease together.

**Fix:** The worker is the better witness. Each heartbeat names the generations that the worker knows, and it counts no earlier
one from then on. So a replacement confirms for a session that has named its generation, one lease period after its last grant. It
also confirms for a session that was stored after its own registration, which no predecessor can know. Neither needs a timing
assumption.

**Test:** `ReplacedCoordinatorTest`, with three and five coordinators. `specs/leases.pml` and `specs/takeover.pml` include the
rule, and the mutation `GRANT_INFORMS_WORKER` shows that having sent a grant is not enough.

**Cost:** None beyond the larger heartbeat.

**What remains:** A worker that went silent before the replacement started is fenced only once the missing coordinator is
restarted or replaced too. That state cannot be told from a partition in which the worker and both old coordinators run without
the store, so a timeout would let two epochs publish. A test that is expected to fail shows the wait.
