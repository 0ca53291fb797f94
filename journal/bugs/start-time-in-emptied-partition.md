# A start time was accepted for a partition that retention had emptied

**Found by.** An independent tester (a model).

**How it showed.** The job counted 1 of the 101 events since its `start_from`.

**Cause.** The check for deleted records was skipped if no record matched the time.

**Fix.** The check also applies to a partition that starts at its end.

**Test.** `StartOffsetsIT.startTimeIsRefusedIfAllRecordsOfAPartitionWereDeleted`.

**Cost.** While a partition is empty and has lost records, every time is refused, because Kafka does not say how old they were.
