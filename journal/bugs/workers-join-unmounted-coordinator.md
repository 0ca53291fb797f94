# Workers joined the cluster of a coordinator on an empty mount point

**Found by.** An independent tester (a model).

**How it showed.** All nodes restarted, and one of three coordinators lacked the mount. Nothing was published, also after that coordinator
had been restarted with the store.

**Cause.** That coordinator admitted workers to its new cluster alone, and a worker keeps the first cluster id that it gets.

**Fix.** A coordinator admits workers only once a majority of the coordinators has registered in its cluster.

**Test.** `EmptyStoreTest.minorityOnAnEmptyStoreAdmitsNoWorker`, and `reproductions/known/workers-join-unmounted-coordinator`.

**Cost.** None, since no lease is granted before then. The only coordinator of a cluster is its own majority, so a worker that starts while
that one lacks the mount must be restarted too.
