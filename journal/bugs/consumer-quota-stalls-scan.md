# A consumer quota stalled a sink's scan

**Found by** an independent tester (a model).

**How it showed.** With a quota of 100 KB/s and an input of 57 KB/s, a result topic got no row after one task had restarted.
`reproductions/kafka/consumer-quota-stalls-sink` shows it on real processes.

**Cause.** A scan always asked for 1 MB, and a broker withholds a whole response that would exceed the quota.

**Fix.** A withheld response quarters the size of the scan's next request, down to 16 KB. Each success adds a quarter.

**Test.** `ResultWriterLimitsIT.scansUnderAConsumerQuotaThatAdmitsNoFullResponse`.

**Cost.** The scan shares the quota with live input, which can be throttled until the scan ends.

**What remains.** A broker never splits a batch. No client can read one that is larger than the unused quota of the broker's window of about
10 s.
`ScanQuotaIT` is expected to fail. Smaller batches would only lower the quota at which that happens, and were not tried.
