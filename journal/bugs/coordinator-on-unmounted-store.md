# A coordinator on an empty mount point denied the running job

**Found by.** The developers (models), and an independent tester (a model) reproduced it.

**How it showed.** One of three coordinators restarted before the store was mounted. It answered 404 for the running job, and listed no
jobs.

**Cause.** A missing `cluster/state` means a new cluster, and the coordinator spoke for that cluster at once.

**Fix.** A coordinator answers for jobs only once a majority of the coordinators has registered in its cluster, and not while that cluster
has never had a worker and nodes of another cluster reach it under the same storage URI.

**Test.** `EmptyStoreTest`, and `reproductions/known/coordinator-on-empty-store`.

**Cost.** A new cluster answers 503 until a majority of its coordinators has started. The coordinator on the mount point must be restarted
after the mount. If no node has the store mounted, they form a new cluster, which nothing can tell from an intended one.

**Other attempts.** Making such a coordinator exit would let one forgotten worker of an earlier cluster end a new one. Making it unready
would block scripts that start coordinators in turn and wait for `/readyz`.
