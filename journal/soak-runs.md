# Soak runs

Each run of `bin/braid-benchmark soak` had one VM of 8 cores for three workers of 512 MiB, the coordinators, the broker, MinIO and the
driver. MinIO's data was in memory, and all else shared 24 GB of disk.

| Code | Options | Result |
| --- | --- | --- |
| Before the sink's memory was bounded | `--seed 11` | All workers ran out of heap after a minute, and 43 times in seven minutes. |
| Before a store waited for its evictor | `--seed 12 --key-bytes 16 --items 40000000` | One worker ran out of heap after six minutes, with 289 MB of `long[]`. |
| After both | The same, for 15 minutes | 89M events and 20 faults. All 42M rows were exact, and no node exited. One worker had 75 full collections in the first six minutes. |
| The same | `--seed 11`, for 20 minutes | 45M events and 24 faults. All 23M rows were exact, and no node exited. |
| 9a7edd2 with the first checks of truncated input | `--seed 21`, for an hour | **Failed**, as described below. |
| 5ca68de with the [merged scan and settled ranges](sink-catch-up.md) | `--seed 21`, for an hour | **Passed**, as described below. |
| 9d2575d, with markers, replay tasks and the new failure detection | `--seed 21`, for an hour | **Passed**, but its store became full. |
| eb99b82, on 8 cores of a shared machine | `--seed 21`, for an hour | **Failed.** 82M events, and all 22,935,886 rows were exact, but a worker [ran out of heap](bugs/store-outage-exhausts-heap.md) twice. |
| 7c301e9, with the fix for that, on the same cores | `--seed 21`, for an hour | **Passed.** 86M events and 73 faults. All 22,943,266 rows were exact, and no node exited. |

## The hour that failed

It had 118M events and 73 faults: 28 kills of workers, 10 of coordinators and 10 of the broker, 8 holds of the sinks, 4 pauses of the broker
and 13 of the store. All 22,980,004 rows were exact in the topics and over HTTP, no version fell, and no worker exited by itself.

The broker did exit once, after it had failed to append to its log. The disk was 91% full three minutes later, and the workers' caches held 17.5 GB,
so a full disk is the probable cause. Each worker may use half of the file system's nominal size.

The topic of the items also never caught up after the fourth overload, in the seventh minute. It stayed up to 24M events behind at 26,000
events/s, and needed almost four minutes once the load and the faults had ended. The sellers' topic recovered. The probable cause is
that each spilled row costs a lookup on disk, and that each fault restarts the scans. So the run had only four cycles of overload, and
spent the rest of the hour in one long backlog.

## The hour that passed

It had the same 73 faults, and 81M events. All 22,933,057 rows were exact in the topics and over HTTP, no version fell, and no node exited by
itself. The disk caches now heed the free space, of which at least 3.6 GB remained.

| | Failed | Passed |
| --- | --- | --- |
| Cycles of overload | 4 | 20, at 22,000 to 123,000 events/s |
| Largest backlog of the items' topic | 24M events | 4.6M events |
| From the end of the load until the topics were complete | Almost 4 minutes | About 20 s |

The run had fewer events, because it derives its rates from what the topics received in the last cycle, outages included. Without a fault the
topic kept up with 60,000 events/s, and drained a backlog at up to 100,000. After a kill it drained at only 15,000 to 50,000. The eight cores
were then saturated: the state of a third of the owners was downloaded twice, a new JVM compiled, and a restored owner's scan read all its runs.

## The second hour

It had 90M events and 73 faults. All 22,949,657 rows were exact in the topics and over HTTP, and no node exited by itself. But MinIO's 16 GB were full at the end,
and the job had reported `store_stalled` since about the 55th minute. One owner had 2.4 GB in the store, of which 1.1 GB looked like the output of an abandoned compaction. Tasks kept
publishing, but the final reads of the items took almost seven minutes.

## Mistakes of the setup

- MinIO keeps deleted objects for five minutes, which more than doubled its space.
- The search for `OutOfMemoryError` in the logs matched the JVM's echo of `-XX:+HeapDumpOnOutOfMemoryError`. The two runs of 15 and 20
  minutes therefore reported violations. It now looks for the class's full name.
