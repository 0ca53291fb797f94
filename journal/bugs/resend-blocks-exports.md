# After an old gap, two crashes make exports wait for a sink

**Found by:** An independent tester (a model), as a regression of [the fix for backups](backup-after-lossy-rebuild-skips-topic.md). No release had it.

**How it showed:** The owner of a view with a retention had once been rebuilt with a loss. Its worker later crashed twice while the sink was failed. Exports
got 503 for as long as the sink was down (`reproductions/operator/resend-blocks-exports`).

**Cause:** The owner took its checkpoint for a backup, and marked all rows as unconfirmed. By the code, its horizon then could not reach the restored maximum,
which exports wait for.

**Fix and test:** They are those of [the scan with the same cause](restart-rescans-result-topic.md), as is what remains. Exports still wait for the sinks
after a resend that follows a backup or a new gap.
