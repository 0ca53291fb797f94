# A deposed transaction coordinator can confirm a superseded claim

**Found by** the developers (models).

**How it showed.** By reading the code, and with a scripted broker. No run on real processes has shown it.

**Cause.** `WriterClaim.checkHeld` asks whether the next generation's lock id exists. A broker that has lost Kafka's controller still names itself
as the coordinator, and answers from its memory.

**Fix.** The task first registers a probe id that has the lock id's hash code, and then asks the same broker. That registration is a replicated
write to the same partition of the transaction log, which a deposed leader cannot complete. Each task has its own probe id, so tasks do not contend.

**Test.** `TransactionCoordinatorTest.deposedCoordinatorCannotConfirmAClaim`.

**Cost.** Two replicated writes for each initialization, and one more transactional id for each sink task.
