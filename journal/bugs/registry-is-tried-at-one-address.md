# Only the first address of a registry was tried

**Found by.** An independent test.

**How it showed.** A host name had two addresses, and the first server was down. The partition waited, and the second server got no request.

**Cause.** `HttpURLConnection` connects to the first address only.

**Fix.** `RegistryClient` uses Apache HttpClient, which the S3 client already brings, and which tries each address. Putting an address into the URL would have broken the check of the certificate.
A server that accepts the connection and does not answer is not replaced by the next.

**Test.** `RegistryClientTest.nextAddressOfANameIsTried`.

**Cost.** None.
