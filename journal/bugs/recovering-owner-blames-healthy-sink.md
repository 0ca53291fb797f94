# A recovering owner made the job blame a healthy sink

**Found by:** An independent test of the change that reports a stalled sink during recoveries.

**How it showed:** An owner restarted while its partial tasks were held. After 20 s the job was `degraded` with `sink_stalled`, and named a sink that was running. No row was wrong.

**Cause:** An owner queues its changed rows while it catches up, but may not send them. It counted that time as the sink's. The job's state had hidden the problem until that change.

**Fix:** The wait for a sink begins only once the owner may send all its keys.

**Wrong guesses:** The status shows an owner that withholds only its split keys as `catching_up` too. Two attempts covered only an owner that publishes nothing. They passed their test, but not the script.

**Test:** `DeliveryProblemTest.ownerThatIsCatchingUpBlamesNoSink` and `ownerThatWithholdsASplitKeyBlamesNoSink`.

**Cost:** An owner that withholds keys reports no stalled sink. The other owners of that sink do.
