# A cancellation ignored rows that were deleted under wrong settings and had expired since

**Found by:** An independent tester (a model), in the [check for deleted records](cancel-misses-deleted-result-records.md).

**How it showed:** A windowed view's topic got `retention.bytes`, and lost rows of live windows. Once those had expired, a cancellation replied
`has_delivered_rows: true`. With corrected settings, the resumed job reported `expired_rows_lost`.

**Cause:** Under wrong settings, the check looked only for deleted rows that were still live.

**Fix:** Under wrong settings, every record that was deleted since the last rewrite counts. The monitor takes no samples of such a topic, so it cannot tell
whether a row had expired before its deletion.

**Test:** `ResultRetentionIT.cancellationReportsADeletionUnderWrongSettingsAfterItsWindowsHaveExpired`, and `reproductions/upgrade/cancel-ignores-premature-deletion`.

**Cost:** While a topic's settings are wrong, a stop reports undelivered rows even if Kafka has deleted only expired ones.
