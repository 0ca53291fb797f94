# One slow store request failed a long operation

**Found by.** `StoreOutageIT`, once, on a loaded machine.

**How it showed.** The deletion of a job ended with "the object store is unreachable" although MinIO ran. That build did not delete jobs task by task yet.

**Cause.** The store counts as unreachable while one request is over 1 s old, or after one has failed. That failed every operation that was older than 5 s at once.
Only this code has that message for an operation. How long the store was slow in that run is unknown.

**Fix.** The store must also have been unreachable for 4 s without a break.

**Test.** `JobOperationsTest.shortStoreOutageDoesNotFailALongDeletion`.

**Cost.** An outage that begins during an operation is reported up to 4 s later.
