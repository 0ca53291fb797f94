# A worker with 20,000 tasks broke the status of their job

**Found by.** An independent tester (a model).

**How it showed.** The job ran, but each request for its status got 500. `braid cancel --force` failed too, because it first reads the status.

**Cause.** The coordinator parsed a worker's task statistics under the limit of 1,000,000 tokens, which is meant for the bodies of requests.

**Fix.** The replies of nodes have no limit on tokens. They keep their limit of an eighth of the heap.

**Test.** `JsonTest` and `reproductions/connectors/many-tasks-break-status-and-cancel`.

**Cost.** None.
