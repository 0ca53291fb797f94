# Mutation hints after the correctness fixes

The fixes changed the timing of the simulation, so about 35 hints no longer caught their mutations. Most named a seed. The search then ran
up to 3,000 seeds for each, which made the protocol check slow.

Most hints that named a seed above 20 now name a schedule, because a schedule does not depend on the order of random draws. The mutations that remain
with seeds were each caught within the first 57.

| Mutation | Schedule that catches it now |
| --- | --- |
| `r13-partial-task-without-objects-reports-no-expiry` | The old one, but without any horizon. A horizon in the cluster state stops the owner too, which masked the mutation. |
| `r13-added-sink-is-confirmed-before-the-fence` | A held successor reports that it has stopped while its predecessor still has a lease. A restoring successor did not catch it. |
| `r13-sealed-window-takes-a-partial-row` | Split events arrive while an added sink keeps their window sealed. |
| `r10-no-new-subscription-after-a-producer-error` | A commit fails, and no task restarts. |
| `r10-scan-offsets-are-not-stored` | The owner checkpoints while a committed row waits for the commit interval. |
| `r10-spill-advances-to-the-last-confirmation` | A replay spills rows that the predecessor has written, and the first scan covers only the restored spill. |
| `r7-limit-of-a-fallback-is-trusted` | An owner falls back behind the limit of its fill. The mutation had been dropped as redundant, which it is only for sources. |
| `r13-owner-ignores-a-single-report-of-a-later-horizon` | The cluster state lacks the horizon, as that of an earlier release does. This mutation had been dropped too. |
| `r9-progress-passes-unqueued-rows` | All keys are read after each frame of a partial task's backlog. |

## A test that depended on the layout of runs

`PublicationDelayTest.spilledRowReachesTheTopicOnceItIsReadableAfterARestore` failed from e64ea36c on, because its key was not readable within 30 s.
The simulation reads all keys of a recovered owner. In this test those reads used up the readers' 9% of ranged GETs within milliseconds, with and without
that commit, so the key waited for a download at 1 KiB/s. The commit's smaller frames and transactions only changed how the rows were divided into runs.
The test now disables those reads. Its limits and assertions are the same.
