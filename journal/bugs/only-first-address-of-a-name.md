# Workers tried only the first address of a host name

**Found by** an independent tester (a model).

**How it showed.** A bootstrap name had three addresses, and the first broker was down. A restarted worker never reached Kafka.
`reproductions/reports/bootstrap-first-address-only` shows it on real processes.

**Cause.** Kafka's network client remembers the next address for each node id, and Braid gives each connection a new id.

**Fix.** `BrokerConnections` chooses the address itself: the first that has not failed, until all have.

**Test.** `ClientThreadTest.triesTheNextAddressOfAName`.

**Cost.** None.
