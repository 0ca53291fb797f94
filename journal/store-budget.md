# The store budget of a large job

## The problem

Periodic checkpoints had a [budget](checkpoint-schedule.md), and nothing else had.

- Cancelling 5,002 tasks [overloaded the store](two-hundred-seventy-two-workers.md#seeding-failed), so that the coordinators could not write the cluster state.
- 5,174 tasks at 3 million events a second made 1,300 to 1,500 requests a second. Early rounds of checkpoints used the whole budget of 750 a second. MinIO took about 6 ms of CPU time for a request.
- The first backups that had become due before a task's second checkpoint all started right after it.
- A resumption was not paced at all, because the pacer knew a start only by its first epochs.

One S3 prefix takes 3,500 writes and 5,500 reads a second. The aim for 40,000 tasks is 2,500 requests in all, which 16 small MinIO servers can serve.

## Requests of one task

These are from reading the code, and agree with the counts of `bin/braid-simulate-scale --cancel`.

| Step | Requests | Limit |
| --- | --- | --- |
| Start | A listing, and a GET of the backup's manifest. Both also detect a copied store. | 2,500 tasks a second |
| Resumption | Also a GET of the checkpoint, and one for each small run | 1,400 tasks a second |
| Checkpoint | A PUT and later a DELETE. Compactions add about 0.3 of each. | 600 a second, and 200 for early rounds. It was 750 for both. |
| Listing for garbage | One | 33 a second. It was one at each task's first checkpoint, and 133 a second. |
| Backup | A listing, 3 GETs, 1 or 2 conditional PUTs. A copy, a GET and later a DELETE for each new object, and a GET for up to ten others. | 33 a second. It was 67. |
| Verification | A GET for each segment in an hour | The first passes are spread over that hour. They all began in the second minute, and read a segment each. |
| Stop | Up to two checkpoints and a backup. None if those already hold the cursors. | 300 tasks a second |

## Options for the stop

Only the last was built.

| Option | Verdict |
| --- | --- |
| Omit the final backup | A complete stop promises that Kafka may delete the input, also for a task that must restore its backup. |
| A hashed time for each task | It sends as many requests to a store that cannot serve them. A task that restarts waits for up to the whole stop again. |
| The coordinators admit tasks | It is exact, but needs messages or writes of the cluster state, which a stop already delays. |
| Each event loop has its tasks' share of a rate and of 256 permits | Chosen (`FinalWritePacer`). The rate protects S3's limit, and the permits a store with little CPU time. No message changes. |

An owner's 45 s for its sinks began with the stop. An owner that got its permit later could have reported blocked rows before it had asked its sink. That time now begins with the permit.

## A slow store

A start places its next 2,000 tasks only while fewer than three such batches are loading. I first allowed one, which was wrong: a batch goes to few workers, whose cold JVMs take seconds
while the store is idle. On 358 workers the batches were then 1 to 10 s apart, and the start took 107 s. Slow writes of the cluster state had a part in that.

In steady state, a worker whose last small PUT took over a second skips one optional checkpoint of each task, and postpones
backups. It does not skip a second one, because the sources' buffers grow with the interval.

That was not enough. With 39,908 tasks on real machines, one MinIO server of 16 stalled all listings and locks. Requests timed out after 5 s, and each was repeated within 2.56 s. So the rate
**rose** from 750 to over 6,000 a second, as more and more tasks had a request pending. The latency was also recorded only when a PUT succeeded.
Now a slow failure counts too, the back-off of a running task starts from the attempt's duration and grows to 60 s, and a worker has two such retries in flight.
The reads that a start, a key or a download waits for keep the short back-off.

## Recoveries of small tasks

A lost machine's 320 tasks recover on as many workers. Each sent GETs for the indexes and blocks of its replayed keys, although the same runs were already downloading.
Those lookups now wait while the worker has at most 16 MiB left. Only a test counts the requests. The effect on recovery times was not measured.

## Counts in the simulation

`bin/braid-simulate-scale --workers 30 --sources 2 --tasks 1000 --rate 300 --load-seconds 720 --no-failures --cancel` ran once, on 7947a976 with the change to small recoveries.

| Phase | Requests of each task | Reads and writes in the busiest second |
| --- | --- | --- |
| 720 s of load | 29 PUTs, 23 DELETEs and 2 backups | 202 and 254, at means of 31 and 83 |
| Cancellation | 11 writes and 8 reads | 2,330 and 3,287 |
| Cancellation of 3,000 tasks after 5 s of load, in another run | 5 writes and 4 reads | 1,314 and 1,545 |

The peak of the load missed the target of three times the mean. I attributed it to the first backups, and widened their postponement from 5 s to 150 s at this size.

## Seeding

Seeding no longer cancels a job. The job is stored with `"start": false`, the seeders write checkpoints of epoch 0, and an ordinary start follows.

| Option | Verdict |
| --- | --- |
| Start, cancel, seed and resume | The cancellation alone takes 135 s, and the resumed job is placed differently. |
| An import | Every row is copied twice, and written to the result topics. |
| Submit before the workers start | The numbers of sink tasks and result partitions follow the number of workers. |

| Run | Seeding | Start | Outcome |
| --- | --- | --- | --- |
| 3,870 tasks with 0.2 MB, 8 workers on 4 saturated cores, through a kill and a hold of 20 s | 30 s | 37 s | P1, P2 and P5 passed. P3 and P4 failed, with a median of 4 s and a revoked worker. |
| 39,000 owners with 0.01 MB, 100 workers and one MinIO on 32 cores, three runs of 7947a976 | 68 to 73 s | Had not ended | Each run was ended after 200 s, before any load. The start then waited for each batch, which is the likely cause. It was not repeated. |
| 39,908 tasks with 0.5 MB on 358 real workers, with a MinIO cluster of which one server was slow | 157 s | 107 s | A rack's further 7 GB took 128 s more. |

So the aim of three minutes for 5 MB a task has not been shown. The single MinIO server took about 1,100 small PUTs a second.

## What remains

- The downloads of a resumed job have only the budget of bytes. With many small runs they can exceed a prefix's reads, and S3 then throttles them.
- Deletions are not batched. A worker of a large job has one every 3 s, so a batch would have to wait for minutes.
- A backup reads its checkpoint object twice.
