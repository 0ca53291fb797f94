# A failing restore blocked the other large restores

**Found by.** The developers (models), from a lead.

**How it showed.** In a unit test, the GETs of one large checkpoint failed, and another task of that worker never started.

**Cause.** The store held the `LargeRestorePermit` through all its retries.

**Fix.** A failed request releases the permit, and its retry acquires it again.

**Test.** `MemoryBudgetTest.largeRestoreWhoseRequestsFailDelaysNoOther`.

**Cost.** A retry can wait for another load. A request that hangs holds the permit until its timeout.
