# A truncated S3 listing counted as empty

**Found by.** An independent tester (a model).

**How it showed.** A connection closed inside the headers of a LIST reply. The task failed with lost state, and the advised repair abandoned
its intact checkpoints.

**Cause.** The SDK parses a reply of status 200 without a body as an empty last page. A GET had the same fault, and returned an empty
object.

**Fix.** A listing fails unless its last page says `IsTruncated` is false. A GET without a `Content-Length` and without a body is repeated.

**Test.** `S3ObjectStoreTest.listingThatDoesNotSayThatItIsCompleteFails` and `replyWithoutALengthAndABodyIsNoEmptyObject`, and
`reproductions/core/truncated-listing-reply`.

**Cost.** None.
