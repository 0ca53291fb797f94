# Downloads took the CPU time of healthy tasks

**Found by:** A rack loss with 750 MB a task among 60 workers on real machines.

**How it showed:** The survivors were 92% busy for the whole download, and their task loops waited for a core. Rebalancing then downloaded the state again.

**Cause:** Only the store's budget and the latency of small GETs limited downloads. Neither slows a worker below one segment after another.

**Fix:** Downloads that no active key waits for pause while a task of the worker recovers, and their rate follows the event loops' run queue delay.

**Test:** `DownloadPacerTest`, `CpuPressureMeterTest` and `RecoveryPauseTest`.

**Cost:** A download starts up to 3 s later, and falls to 24 MiB/s a core on a busy worker. Expiry, compactions of old runs, planned moves and rescales
wait for it. The worst event of a recovery is no earlier: see [download-pacing.md](../download-pacing.md).
