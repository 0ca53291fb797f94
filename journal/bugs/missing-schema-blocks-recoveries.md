# A record that waited for its schema blocked every recovery

**Found by.** An audit, and then an independent test.

**How it showed.** One garbage record started with a zero byte, and the worker of its source was killed later. 26 of 60 keys stayed unreadable until an operator rejected the id.

**Cause.** The restarted source took Kafka's end offset as its head and could not reach it. Each recovering task waited for that head.

**Fix.** A schema is stored before its first use. So if a read that began after the fence finds neither object, no earlier epoch has passed the record, and the source lowers its head to it.
The epoch's own replay task shares the source's resolver, so it has not passed the record either. A replay task lowers its head in the same way, but not beside a running source, which could get the schema and send beyond that head. `barrier.pml` shows that case.
The head falls only after a failed attempt, so an ordinary new id changes no recovery. The rule assumes that the store does not lose both objects of an id, as R1 does.

**What remains.** After the acquisition of a topic's claim, an owner sends its sink nothing before the input's end offsets of that time (R10). The same proof does not lower those: a cluster on a copy of the store may have had the schema.
Reads recover, and the sink waits. `ClaimScheduleTest.sinkRecoversBesideAMissingSchemaAfterAnAcquisition` is the expected failure.

**Test.** `AvroScheduleTest.recordThatWaitsForItsSchemaDelaysNoRecovery` and `recordWhoseStoredSchemaIsUnreadableLowersNoHead`, with three mutations.

**Cost.** None. Such a recovery waits for one failed lookup, which takes 5 s if the registry does not answer.
