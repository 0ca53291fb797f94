# Kafka 4.4.0 exposes aborted records after a restart

**This fault is Kafka's, and the local cluster's broker still has it.**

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

**Test.** `reproductions/leads/kafka-exposes-aborted-records` is expected to fail.
