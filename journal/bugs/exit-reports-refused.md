# Valid exit reports were refused as unsigned

**Found by:** The run with 2,000 workers, in the coordinators' logs.

**How it showed:** When a machine with 15 workers was killed, a coordinator twice logged two warnings within a millisecond: "an exit report is not signed with the cluster secret".
The other coordinators took those reports. If all refuse one, the worker's successors wait for its lease.

**Cause:** All network threads of a coordinator shared one `MessageSigner`, whose `Mac` has state. Two reports that arrived together mixed their bytes in it, so both signatures were wrong.

**Fix:** The signer computes one signature at a time. No other class keeps a `Mac`, a digest or a cipher in a field.

**Test:** `MessageSignerTest`.

**Cost:** None that can be measured, since a signature takes about a microsecond.
