# A coordinator that restarts during a store outage grants no lease

**Found by:** The developers (models).

**How it showed:** With the store down, two restarts or pauses in turn stopped all publishing until it returned
(`reproductions/known/coordinator-restarts-in-store-outage`).

**Cause:** A coordinator granted only after it had read the store.

**Fix:** A paused coordinator [resumes without the store](../paused-coordinators.md#the-pause).

**Test:** `PausedCoordinatorTest`. Its case of two restarts is expected to fail.

**Cost:** None.

**What remains:** A restarted coordinator still waits for the store, because it must know every revocation that its predecessor
confirmed. Copying the state from its peers [fails the model check](../paused-coordinators.md#the-restart).

One more variant was reasoned through, and not built: a confirmation counts only if its receiver knew of the revocation before it
was sent. That is unsafe too. A and an unadmitted replacement of B confirm. A then restarts without the store, and copies the
state of C and the old B, which know neither fact. A and C then grant a lease to a fenced session.
