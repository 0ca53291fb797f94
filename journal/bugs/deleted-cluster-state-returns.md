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

## Why the interval gives no wrong answer

The write that returns was planned from the deleted version, and is its successor. The store ends as if nobody had deleted the object, so no job, epoch or fence is lost.
Of two such writes, the second finds an object with another tag, and fails. `EmptyStoreTest.stateThatReturnsOnAServerThatIgnoresTheConditionIsTheNextVersion` has the schedule that was expected to fail.
One case differs: a write that has already lost to a peer's arrives just after the deletion of that peer's version. The store has then lost an acknowledged write, as below.

## A lost write

Workers now answer a grant from an older state with their own version, and the coordinator writes nothing while that is later than its own. So a lost write is not repeated
even if all coordinators restart (`EmptyStoreTest.restartedCoordinatorsDoNotRepeatALostWriteThatOnlyWorkersKnow`).

No fix exists for the rest. In one history a write was never sent. In the other it was acknowledged and lost, and every node that learned of it has restarted or is not heard yet.
The coordinator has the same objects and messages in both. It must recover the silent workers' tasks in the first, so it issues the same epochs in the second.
A record on the coordinators' disks would move the assumption there, and they may lose their disks. `docs/promises.md` therefore assumes that the store keeps what it has acknowledged.
