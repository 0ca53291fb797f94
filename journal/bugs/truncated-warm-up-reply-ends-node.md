# An interrupted S3 reply ended a starting node

**Found by.** An independent tester (a model).

**How it showed.** The connection of the warm-up's listing closed between the headers and the body. The worker or coordinator then halted.

**Cause.** The SDK's XML parser throws an `UncheckedIOException` if its first read fails. The SDK does not retry that, and `S3ObjectStore` converts only an `SdkException`.

**Fix.** `S3BodyInterceptor` reads every XML body first, and turns a failed read into a retryable exception. That covers listings, multipart uploads and error replies.

**Test.** `S3ObjectStoreTest.listingWhoseReplyEndsAfterItsHeadersIsRetried` and `reproductions/connectors/truncated-warm-up-reply-ends-node`.

**Cost.** A listing's page of up to 1,000 names is copied once more.
