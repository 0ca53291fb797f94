# A deposed transaction coordinator can confirm a superseded claim

**Found by** the developers (models).

**How it showed.** By reading the code, and with a scripted broker. No run on real processes has shown it.

**Cause.** `WriterClaim.checkHeld` asks whether the next generation's lock id exists. A broker that has lost Kafka's controller still names itself
as the coordinator, and answers from its memory.

**Fix.** None has been tried. The broker could first prove its leadership by registering another id with the same hash code, which would add a
replicated write to each initialization.

**Test.** `TransactionCoordinatorTest.deposedCoordinatorCannotConfirmAClaim` is expected to fail.
