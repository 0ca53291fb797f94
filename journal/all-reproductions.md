# A run of all reproductions

CI runs only the scripts of known issues, so the other scripts in `reproductions/` can break unnoticed. All 276 ran once on aa359bc7, four at a time on cores that other work saturated. 246 passed.

| Outcome | Scripts | Result |
| --- | --- | --- |
| A known issue showed, or was inconclusive | 18 | As listed. Four of those bugs have been fixed since. |
| A long chain of `AND` [ended the worker](bugs/long-conjunction-ends-workers.md) | 2 | A regression, which is fixed |
| A job [stopped during an outage of the store](bugs/compaction-backlog-stops-input-in-outage.md) | 1 | A regression, which is fixed |
| The script was outdated | 5 | They are adapted to backups, sections of checkpoints, compressed topics, sent positions and a refusal, and pass. |
| `faults/worker-loss-pauses-sources` exceeded its limit on delay | 1 | It passed with priority on the cores. |
| `known/copied-coordinator-skips-final-checkpoints` | 1 | It fails on release 0.5.0 too. The coordinator without the store stays, and times out. It is now a known issue. |
| `operator/drain-beside-lost-source-withholds-keys` ends in an error of its own | 1 | Its source no longer fails, also not after the deletion of its backup. It is not adapted. |
| `connectors/zookeeper-kafka-stalls-job` did not run | 1 | It needs the jars of Kafka 3.9 in `KAFKA_39_CLASS_PATH`, since its namespace has no network. |

Both regressions came with speed work, and had passed every run of CI. The two scripts that found the first use the long chain only to slow a job down, so an error of a script is worth reading too.
