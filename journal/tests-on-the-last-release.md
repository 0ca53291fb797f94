# Do the tests of wrong totals fail on the last release?

Many tests of the wrong totals and lost rows of f62751a were written after their fixes, so nobody had seen them fail. Each was
therefore run against that commit. System tests ran with `bin/braid` and the nodes' class path pointing to its distribution.
Unit tests and schedules were copied into its sources.

| Case | Test | Failure on f62751a |
| --- | --- | --- |
| A sink is added while an owner is held | `RetentionIT` | The view went on expiring, to 00:04:02 instead of 00:01:30. |
| A result partition loses its tail | `ResultTruncationIT` | The last rows of 1,500 keys were missing or outdated. |
| A result topic's replication | `LostMarkerIT`, adapted to the old method | One replica instead of three |
| Truncated input | `TruncationScheduleTest` | 7 of 8 failed, with missing events or a false `complete_through`. The eighth passes on both commits. |
| A cancellation, then deleted input | `FinalCheckpointIT` | The resumed job still needed the deleted offsets. |
| A view is added after a deletion | `KafkaChangeIT`, with one address and a wait for a checkpoint | The update succeeded. |
| The producer pauses | `RetentionIT` | 57 of 70 events counted. |
| `cleanup.policy=delete` | `ResultTopicUpgradeIT` | The topic's last rows differed from the expected ones. |
| One view's failure, and a run that rejects everything | `RunCommandTest` | All four new cases failed. |
| Epoch units, letter case, envelopes and numbers | `FieldConverterTest`, `RecordShapeTest` | 133 of 140 failed. They use new constructors, so they ran on today's code with that release's rules, `InputRules.V1`. |
| Column and type names | `NamesAndTypesTest` | All 32 failed. |
| Warnings at submission | `IrregularRecordsIT`, with the old type names | There were none. |
| A second cluster, and a restart without secrets | `ClusterStartIT` | Both commands succeeded. |
| A copied store | `CopiedStoreIT` | The copy's sinks ran. |

Two tests first failed for another reason: `KafkaChangeIT` in its setup, and `IrregularRecordsIT` on its job's type names. That
showed nothing, hence their adaptations. The second case of `ResultTruncationIT` fails there on a check of the metrics, before its main assertion.
