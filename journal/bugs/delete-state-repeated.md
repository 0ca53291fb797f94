# One `cancel --delete-state` deleted two jobs

**Found by** an independent tester (a model).

**Symptom.** A coordinator stored the deletion and hung before its reply. The operator submitted a new job under the freed name,
and the command then deleted that one too.

**Cause.** A forwarding worker turned the lost reply into a 503, after which the client repeated every request.
`HttpURLConnection` also repeats a DELETE without a body by itself. The request named the job only by its name.

**Fix.** Cancellations, updates and repairs name the job's instance. A 503 says whether the request may take effect, and the
client then repeats only idempotent requests. `braid drain` had the same mistake, since it polled by repeating the drain, which
hit a restarted worker.

**Test.** `BraidClientTest.deletionWithAnUnknownOutcomeIsNotSentAgain` and `refusedRepairIsRepeatedOnlyOnTheSameInstance`, and
`JobOperationsTest.deletionOfAnEarlierInstanceSparesTheNewJob`.

**Cost.** One more request for each such command. A submission whose coordinator fails meanwhile now reports an unknown outcome.
