# A large forwarded reply ended the coordinator

**Found by.** An independent tester (a model).

**How it showed.** Three batch reads of wide rows ended all three coordinators.

**Cause.** A reply's limit follows the worker's heap, and the forwarding node buffered it without a limit. The reply for a key's last
windows had no limit at all.

**Fix.** `NodeClient` reserves each reply's length from an eighth of its heap before it reads the body. Without room it discards the body,
and answers 503 with the worker's URL. The last windows have the limit of a batch.

**Test.** `ForwarderTest.replyAboveTheMemoryLimitIsDiscarded`, and `reproductions/http/forwarded-large-reply`.

**Cost.** A coordinator of 512 MiB forwards no reply above 64 MiB.
