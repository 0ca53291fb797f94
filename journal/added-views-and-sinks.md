# Adding views and sinks to a running job, and exports

## Views

A source decodes each record once for all views. One failing expression rejects the record for all of them, and hot sets
are stored for each view. An added view must change none of that for the old views, also in a replay across the change (R1).

| Option | Verdict |
| --- | --- |
| Extend the running sources, with a start offset for each view | Not built. Users expect a new view to cover what Kafka has, and that history would come from the backfill, which always serves the lowest offset first. A recovering task of an old view would wait behind it (P3). It also needs every source to restart, and a new column would reject records for old views. |
| The same, but only from now on | Not built. Its totals would silently differ from those of the view beside it. |
| The views of each update get source tasks of their own | Chosen. Nothing that an old task reads changes. The new sources catch up like a new job, with chunks and emit limits, and may have more columns. |

The price is one more fetch and decoding of the topic for each update, for good. Merging two groups once they are level is
not built. A source sees a copy of the topology with only its group, so the hot loops know nothing of groups. The first
run on real processes found the one caller that mixed the two numberings: the new sources crashed in a loop.

## One scan for both

Runs are sorted by key hash, and the memory table's index is sharded by the same hash. So a page is a range of hashes, and
its end is a cursor that needs no state on any node. Reading each key through the table would have evicted the active
rows, so a page merges blocks and rows by itself. It is evaluated in one step, against the runs that exist then. A page that was
captured first and completed later would miss keys that appeared in between, which a sink cannot afford.

## Sinks

A row has one mark word for each sink, so an added sink widens the rows. Entries with blobs have no word count, so added
marks follow the blobs, and old runs stay readable. The memory table cannot widen in place, so the owners restart once.

After a crash, the pass repeats rows, and the sink has to find them in its topic (R10). Treating the whole pass as one
snapshot would put a version of every key into the sink's memory. Instead the owner stores a limit about 260,000 rows ahead,
and does not pass it until that checkpoint is confirmed, like a source's emit limit. After a fallback to an older checkpoint or a
rebuild the limit is unknown, and the sink's memory is not bounded in this way. Successors
[no longer trust that limit](bugs/deleted-checkpoint-lowers-versions.md).

## What checks found

- At first each owner restarted by itself as soon as it saw the sink. The black-box check added a sink while a partial task
  was held: the owners could not pass their barrier, and healthy keys were down for 4.6 s. The simulation had missed it, since
  it exempts these owners from P3. They now ask for a handover, which waits until all tasks run.
- It also got 404 for a view whose update a cut-off coordinator had confirmed. An update now waits for a majority to know it.
- The simulation found that a restarted owner exported windows, and wrote them to an added sink, that its predecessor had
  reported as expired. Single reads had a rule for that, and pages lacked it.
- The command line parsed JSON numbers as doubles, so `braid get` lost digits of a large `DECIMAL`. That was found by reading.
- With the handover, a task whose store was still loading got the new sink but not its mark, and crashed. It now restarts at once.

## Sinks of views with a retention

With one task of another view held for 45 s, 1,501 rows never reached an added sink. There were four causes.

| Cause | Fix |
| --- | --- |
| An owner went on expiring until its handover. | Its horizon stops as soon as it knows of the sink. |
| The handover waited for every task of the job. | It waits for the owner's sources and partial tasks, which its barrier needs. |
| The fill left out sealed windows, although they could still be read. | It starts at the restored horizon. After a crash it may thus write the last row of a window that had expired before the update, which harms nobody. |
| The update succeeded before the owners knew of it. | Task reports carry the number of known sinks. The reply waits for them, and for the fence of revoked owners. |

Stopping the seal instead of the horizon would have kept the old fill. But the reply would then have waited until the sealed windows had
expired, and so for the object store and the other sinks. It was not built.

A restarted owner answers `unavailable` for sealed windows, since its predecessor may have reported them as expired. The fill holds the
horizon back, so that would have lasted for the whole fill, and blocked exports too. A checkpoint therefore stores the highest horizon that
its epoch can reach: normally the seal, and the horizon itself once that has stopped. After a crash the pause remains.

The simulation had excused every expired window that a late sink lacked. It now excuses only one whose retention had ended before the reply,
and that no later read has found live. It also exempted these owners from P3 and P4 for the whole run, and now does so only for one handover.

## Times

[docs/performance.md](../docs/performance.md#job-changes-and-exports) has them. The worst gap is the export: at 93,000 rows
a second it is four times slower than an added sink, which uses the same scan. It has not been profiled.

## Appended columns and commit intervals

Neither changes stored state, so the update stores the new plan, and only the sink tasks concerned restart. A sink that adopted a shorter interval in place would still
hold its committed frames until the old interval had passed.

The first guess was that a derived column needs nothing else. But a restarted sink recognizes a written row by a hash of its JSON, so it would have written the
same version again with the new column. The topic's record in the cluster state therefore keeps the view's first number of columns, and the hash covers only those and the version.
Comparing versions alone was rejected, because the sinks of a job with an old gap rely on replacing a row that differs at an equal version.

An import stores only 0 or 1 in the hidden counter of a nullable sum. So an imported view refuses a column that would reveal that counter, also in every job that starts from its state.
