# Kafka 4.4.0 exposes aborted records after a restart

**This fault is Kafka's.**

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

**Fix.** `braid cluster up` gives a new cluster Kafka 4.2.2. Its 14 jars are resources of `braid-local-kafka`, which a broker's start extracts in front of
the other libraries. So the checkout's launcher, the distribution and Maven's tests need no second class path. A file in the data directory records the release.

The other fault needs a transaction that times out at its producer's last epoch. It blocks that transaction, and changes no outcome. Braid's sinks open none at that epoch. On 4.2.2, the
connectors' tests of readers, writers, topics and a lost transaction log passed. Only the two cases of `LostMarkerIT` failed that first assert that the broker has lost a marker.
The connectors' tests therefore stay on 4.4.0, and the system tests now run on 4.2.2.

**Test.** `reproductions/leads/kafka-exposes-aborted-records` now restarts a local cluster's broker. It found no wrong outcome among 72,164 transactions.
`--kafka-4.4` uses the faulty release.

**Cost.** The distribution's libraries grow from 86 MB to 101 MB, and each local cluster has a copy of those jars.

**What remains.** A local cluster that 4.4.0 has formatted keeps that release, since no published release without the fault can open it. Braid cannot detect the fault on any broker: the partition holds
the same records and markers as if the producer had ended one larger transaction.
