# A deleted cluster state could return on MinIO

**Found by.** The developers (models).

**How it showed.** MinIO creates an absent object although the PUT has `If-Match`. With its default settings it also lost an acknowledged
PUT in a power loss.

**Cause.** Both are faults of the server. But a coordinator that had read that its state was deleted still sent conditional writes.

**Fix.** After such a read, a coordinator writes nothing until a later read finds the state.

**Test.** `EmptyStoreTest.stateThatWasFoundDeletedIsNotWritten`.

**Cost.** None.

**Other attempts.** A store that loses confirmed writes together with all nodes leaves no
evidence of them, so `docs/object-stores.md` requires `MINIO_FS_OSYNC=on`.

MinIO has since [corrected the condition](https://github.com/minio/minio/pull/21550). The store's probe could refuse earlier servers, but
every cluster on one of them would then fail to start after an upgrade, so that was not built.

## Second fix

On a server that calls itself MinIO, `S3ObjectStore` reads one byte before each write with a tag, and refuses the write if the object is absent. That shortens the interval from the
poll's second to one round trip, and costs each write of the state one GET (`MinioStoreIT.objectThatWasDeletedAfterItsReadDoesNotReturn`).

After an undone write, the running coordinators refused the older state, but one that restarted wrote the lost version again with other content. A coordinator now writes nothing while
a peer reports a higher version (`EmptyStoreTest.restartedCoordinatorDoesNotRepeatAWriteThatTheStoreHasLost`). That does not help if it writes before it hears a peer, or if all coordinators restart.

## Attempts to close the interval

These requests were tried on MinIO 2025-01-20.

| Request | Result |
| --- | --- |
| A multipart completion with `If-Match` | It creates the absent object too. |
| A copy with `If-Match` | It ignores the condition altogether. |
| A PUT with `Expect: 100-continue`, and a check before the body | The PUT holds the object's lock, so a DELETE waits. A GET waits too, but a listing answers. |

The last would be atomic on that release. It was not built, because it lengthens the time in which a [silent coordinator locks the state](coordinator-lost-during-write.md),
and every write would wait for itself on a server whose listing takes the lock.
