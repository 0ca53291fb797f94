# Kafka 4.4.0 exposes aborted records after a restart

**This fault is Kafka's. Braid starts another release, and a source stops where the log shows the fault.**

**Found by.** An independent tester (a model).

**How it shows.** With 32 transactional producers and ten restarts of the only broker, a `read_committed` consumer read 5 aborted transactions
and missed 5 committed ones, among 18,821. No Braid node ran.

**Cause.** KAFKA-20734. Kafka's transaction coordinator takes a partition without a leader for a deleted one, and skips its marker.

**Attempts.**

- Kafka 4.4.1 corrects it, but is not published.
- Kafka 4.2.2 does not have it, but cannot open the metadata of the local clusters that 4.4.0 has formatted. The distribution would need two
  sets of broker jars, and 4.2.2 has [another fault with transactions](../transaction-markers.md).
- `controlled.shutdown.enable=false` keeps the leaders in place while the only broker stops. With it, ten restarts still exposed 2 aborted
  transactions and changed 1 committed one, among 72,292. The partitions probably lose their leader when the broker registers again.

**Fix.** The local cluster got the second set of jars. An audit then found that `StartBroker`, which the deployment guide uses, still started 4.4.0, and that
"Braid cannot detect that" was too strong.

- `StartBroker` formats a new directory with 4.2.2. The tests' own brokers stay on 4.4.0, because the sinks must survive its lost markers.
- `LostMarkerCheck` stops a reader at two epochs of one producer without a marker between them. Kafka withholds the first transaction until the second ends, so one
  response usually has both, and the reader stops before either. The range is `unreadable`, and covers all such transactions of the response, so that one repair suffices.
- If the first transaction came in an earlier response, a restarted reader would not see it. That loss is `diverged` without a leader epoch, which no restart clears.

| Rejected option | Reason |
| --- | --- |
| Refuse transactional input on 4.3 and 4.4 | `ApiVersions` shows the minor release but not the patch, so it would also refuse 4.4.1, and every job behind a deduplication. |
| Stop at a marker whose epoch is two above its records' | A sink's own empty transaction frees a partition that way, so the job behind a deduplication would stop over rows that are right. |

**Cost.** The reader passes over the batch headers of each response twice more, which was not measured. A job also stops if both transactions were committed, because the log does not
show the first one's outcome. The skip then omits that transaction, and other producers' records between its batches.

**What remains.** A producer without `transaction.version=2` keeps its epoch, so its log equals that of one longer transaction. A next transaction without a record in the partition, and a
source's restart between the two, also hide the fault.

**Tests.** `LostMarkerIT.readerStopsBeforeAnInputTransactionThatLostItsMarker` on 4.4.0, `LostMarkerCheckTest` with an expected failure for the unchanged epoch, and `StartBrokerTest`.
`reproductions/leads/kafka-exposes-aborted-records --kafka-4.4` shows Kafka's fault without a job.
