# A coordinator refused simultaneous reads in a healthy cluster

**Found by.** An independent tester (a model), in the fix of forwarded reads.

**How it showed.** Of 256 simultaneous reads, up to 16% got 503, although three workers had room for 480.

**Cause.** All reads that shared one probe chose the same worker, and those beyond its limit were refused at once.

**Fix.** Such a read chooses a worker again every 20 ms, for up to 1 s.

**Test.** `ForwarderTest.readBeyondTheLimitWaitsForRoomInsteadOfFailing`, and `reproductions/http/forwarded-reads-share-one-worker`.

**Cost.** The wait counts against the margin of 2 s beyond `timeout_ms`.
