# Messages that mislead

**Found by:** An independent test.

**How it showed:** The table lists them.

**Cause:** Each message covered more cases than its text.

**Fix:** See the table.

| Case | Now |
| --- | --- |
| `braid-train-cache` ended with its private cluster's missing checkpoints. | It does not print that. |
| A restarting worker was logged like a second cluster. | A handshake with the unknown cluster id closes without a warning. |
| `braid status` named no awaited upload and no held task. | It names both. |
| A rescale's restarts were listed as failures. | They are planned moves. |
| `braid cluster down` reported missing checkpoints after an aborted first start. | It exits with 0, if the cluster has its own store. |
| `braid get` advised `--json-keys` for every 400. | It does only for a wrong number of columns, and names `--last` and `braid top` where they apply. |
| A comma between topics, an unused `--set`, and a wrong port got no hint. | Each names its cause. |
| `braid load` printed 40 warnings before a missing topic. | It prints only the error, still after 30 s. |
| `braid drain --timeout` blamed a job that was not running. | It also says that moves are paced. |
| `braid backup --to` accepted the cluster's own store. | It refuses that. |
| An aborted `braid demo` left its data. | It keeps only the logs, and prints their path. |
| A sink blamed lost input for another program's row. | It names both causes. A consumer may have seen that version, so the sink still stops. |

**Test:** `BraidTest`, `FrameTest`, `JobFileErrorTest` and `RecoveryListTest.rescaleIsNoFailure` cover those that a unit test reaches.
