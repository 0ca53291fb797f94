# A deleted cluster state could return on MinIO

**Found by.** The developers (models).

**How it showed.** MinIO creates an absent object although the PUT has `If-Match`. With its default settings it also lost an acknowledged
PUT in a power loss.

**Cause.** Both are faults of the server. But a coordinator that had read that its state was deleted still sent conditional writes.

**Fix.** After such a read, a coordinator writes nothing until a later read finds the state.

**Test.** `EmptyStoreTest.stateThatWasFoundDeletedIsNotWritten`.

**Cost.** None.

**Other attempts.** No client can close the rest. A deletion between a read and the next write is invisible to it, and a read before each
write would only shorten that time while it delays every failover. A store that loses confirmed writes together with all nodes leaves no
evidence of them, so `docs/object-stores.md` requires `MINIO_FS_OSYNC=on`.

MinIO has since [corrected the condition](https://github.com/minio/minio/pull/21550). The store's probe could refuse earlier servers, but
every cluster on one of them would then fail to start after an upgrade, so that was not built.
