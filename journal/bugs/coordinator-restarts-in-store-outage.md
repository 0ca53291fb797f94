# A coordinator that restarts during a store outage grants no lease

**Found by:** The developers (models).

**How it showed:** With the store down, two restarts or pauses in turn stopped all publishing until it returned
(`reproductions/known/coordinator-restarts-in-store-outage`).

**Cause:** A coordinator granted only after it had read the store.

**Fix:** A paused coordinator [resumes without the store](../paused-coordinators.md#the-pause). A restarted one
[copies the state from all its peers](../paused-coordinators.md#the-restart), once its predecessor's confirmations have expired.

**Test:** `PausedCoordinatorTest` and `specs/restart.pml`.

**Cost:** A status has eight more bytes for each coordinator. A confirmation that takes over 3 s for its round trip does not count.

**What remains:** The copy needs every other coordinator. If two of three restart together, or the only one does, they may have confirmed a revocation that
only the store knows. No protocol without a trusted disk can then grant safely. `coordinatorsThatRestartTogetherGrantLeases` is the expected failure.
