# A stop times out while a sink compares rows in one call

**Found by:** An independent tester (a model).

**How it showed:** After an accepted loss, a sink compared 600,000 to 1,300,000 rows of 128 owners with its scan. In 3 of 5 runs, a stop of the healthy
cluster exited with 1 after 50 to 81 s. The topic had the last row.

**Cause:** `ResultEncoder.encodeFrames` ends only by the size of its output, to which unchanged rows add nothing. One call can therefore take more than the
15 s for which a stop waits without progress. The sink counts the compared frames only after that call.

**Fix:** None, and none was tried. Counting each `SinkFrame.findLastRecord` as a scan step should suffice, but there was no time to verify that:
no deterministic test exists, and the script passes in some runs without any fix.

**Test:** `reproductions/operator/stop-times-out-during-one-encoding` is expected to fail. It depends on timing.
