# Paced downloads delayed cold keys in the topic

**Found by** the comparison with release 0.5.0, in `braid-benchmark recovery` at 25,000 events/s a task.

**How it showed.** With 750 MB a task, the worst cold key reached the topic after about 4.4 s, where it had taken 2.7 s. All state was local about as much later.

**Cause.** The [pacer](../download-pacing.md) assumes that no changed row waits for an old run. But a task looks up at most [1,000 changed cold rows a second](../cold-keys-after-restore.md), and the others wait for the download.

**Fix.** While a task has such a backlog, its download observes the pause for recoveries, but not the pacer's rate.

**Test.** `DownloadPacerTest.downloadThatABacklogOfChangedRowsWaitsForObservesOnlyThePause`.

**Cost.** At such rates a download takes CPU time from healthy tasks again, as in release 0.5.0. The lost rack's 75 events/s a task stay paced.
