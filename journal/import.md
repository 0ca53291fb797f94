# Imports, and copies in another store

## Problem

A trial adoption failed at its first step: the counters covered years, Kafka kept three days, and no command could load the totals. Backups also lay in the
store that they were meant to protect. Both need state to enter a cluster from outside, whole or not at all.

## Design

A start from another job's state already had the hard part: a job that publishes nothing until each task has a *base* as its first backup, and one write that then
compares the bases with Kafka and starts it. So both features only add a second way to get a base. A client uploads it, and the task polls for the backup's manifest.
No new state, message or coordinator operation was needed, and every upload can be repeated through any node.

| Who builds the runs of an import | Outcome |
| --- | --- |
| A coordinator, from uploaded text | Rejected without a prototype. It would parse and sort gigabytes in the process that grants leases. |
| The owners, from uploaded parts | Rejected without a prototype. 1,500 parts and 2,000 owners make 3 million ranged reads, each owner needs an external sort inside the deterministic core, and a repeated key shows only as a failed task. |
| Rows as synthetic input | Rejected. A row is not an event, and the job would publish half of them. |
| The command, which writes to the store | Rejected. It needs the store's credentials, and the job's unique name before the job exists. |
| The command, which uploads over HTTP | Chosen. For clients without the command, a coordinator runs the same code on one body of up to 16 MiB. A digest in the store keeps a second request from mixing in other rows. |

The job is submitted *before* the files are read, because only the cluster knows the parallelism and the user-defined functions. The alternative, a sort by hash alone
that is split by owner later, needs one open segment for each owner. A bad file therefore costs a job that is created and deleted.

The sort keeps chunks of at most 16 MiB for each thread, in one temporary file, and merges each owner's ranges. A repeated key then meets its first occurrence, with both line numbers.

## Reading files

- FastCSV was the first choice, but its builder has no option to refuse a quote that is never closed. Jackson's CSV module refuses one, and is in the Jackson release that Braid already uses.
- Line numbers are counted from the records and the line breaks in their cells.
- A nullable `SUM` has a hidden counter that a file cannot state. Only its being zero matters, so the import stores 1. A view whose other columns read that counter must publish it.
- `1.000` is refused, because it is 1 in one locale and 1,000 in another. `1.23457E+11` is refused, because that is how a spreadsheet saves a long number after rounding it.
- A row with an empty `NOT NULL` key is refused. It is usually a spreadsheet's row of totals.

## Copies

| Who copies | Outcome |
| --- | --- |
| The workers | Rejected for now. It scales with the cluster, but every node needs the credentials of both stores, one process has one `AWS_ENDPOINT_URL`, and an admin token could make nodes write to any path. |
| The command | Chosen. One machine's link limits the first copy and the restore, which is hours for tens of terabytes. |

| What a plain copy gets wrong | Rule |
| --- | --- |
| A partial task has discarded a window that the owner's older copy has not sealed. | Sources are copied first, then partial tasks, then owners. |
| A checkpoint depends on a sink or a partition that the job has gained during the copy. | The job is read from the store before and after, and the copy is repeated if it differs. |
| One command deletes what an overlapping one needs. | The target is listed before the backup is read, the index is replaced by compare-and-swap, and only listed objects are deleted. |
| A store that was rolled back reuses a name for other content. | An object counts as present only if the previous checkpoint references it with the same checksums, or after it was read back. |
| The target is the cluster's own store. | All names begin with `copy/`. |

The time until which a copy is usable is not the copy's time plus the retention. A lagging job needs older records, and so does the hot-key sample of a slow partition.
The command derives the first needed offsets from the checkpoints, and a coordinator bisects for the latest timestamp that every partition had reached by then.

## Checks

- 100 million keys took 47.7, 52.0 and 49.0 s on four cores, with a heap of 512 MiB. 20 million took 18 to 19 s, and 1,000 took 5 to 7 s. Nothing was profiled.
- The main job imported 5 million items under 5,000 events/s, and a worker and a coordinator were killed at the first uploaded segment. It was then copied twice to MinIO, with a worker killed during the second copy.
  After all its nodes were killed and its store deleted, a second cluster started from the copy. The exports of both views, 5,083,735 and 49,293 rows, were identical to the first cluster's.
- Of 98 generated variants of a CSV and a JSON Lines file, none had a misread number. Thousands separators, exponents and units are refused by line. Keys keep their spaces and control characters, because the input's keys do too.
