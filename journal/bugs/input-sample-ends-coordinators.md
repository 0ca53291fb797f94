# A submission's sample of large records ended the coordinators

**Found by** an independent tester (a model).

**How it showed.** The newest input had 12 compressed records of 60 MB. One update exhausted the heaps of two of three coordinators.
`reproductions/kafka/input-sample-ends-coordinators` shows it on real processes.

**Cause.** The sample used Kafka's consumer, which decompresses and copies ten records at once, whatever their size.

**Fix.** `TopicSampler` uses the workers' client and cursor. It holds one response and one record at a time, and decompresses no record
above 1 MiB.

**Test.** `TopicAdministratorIT.sampleDoesNotDecompressALargeRecord`.

**Cost.** The sample lacks such a record and the later ones of the same response.
