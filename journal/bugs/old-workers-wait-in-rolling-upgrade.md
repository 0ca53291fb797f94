# In a rolling upgrade, an old worker waited for its drain timeout

**Found by** the developers (models).

**Symptom.** Once the coordinators were new, SIGTERM to a worker of the earlier release took 5 minutes. `UpgradeIT` hid that with
SIGKILL after 5 s.

**Cause.** A new coordinator accepted the drain because other sessions were stored, although their workers could not connect to
it.

**Fix.** A drain begins only if the coordinator has heard another worker that takes tasks. The old worker exits on the refusal. It
cannot hand tasks over, because it has no lease.

**Test.** `UpgradeIT`, which waits for each exit again.

**Cost.** None.
