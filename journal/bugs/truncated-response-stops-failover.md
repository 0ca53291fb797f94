# A truncated response ended a command

**Found by.** An independent tester (a model) gave the lead, and the developers (models) reproduced it.

**How it showed.** If a node ended in the middle of a response, the command failed with "status 200 and no JSON object". It did not ask the next
node, and did not say that a change may have taken effect.

**Cause.** `HttpURLConnection` returns the bytes before the end of the connection without an error.

**Fix.** `ApiRequest` compares their count with `Content-Length`, and treats a shorter body as a lost response.

**Test.** `BraidClientTest.readFailsOverAfterATruncatedResponse` and `restartWhoseResponseIsTruncatedReportsAnUnknownOutcome`.

**Cost.** None.
