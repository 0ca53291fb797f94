# A drain kept waiting for a target that was cut off from Kafka

**Found by** an independent tester (a model).

**Symptom.** A new worker without Kafka joined just before a drain. After 70 s two sources were still moving to it, although
another worker had room.

**Cause.** A move was cancelled only for an impaired target, or after 10 minutes. The target had no task that needs Kafka, so it
was never revoked.

**Fix.** A move that has not begun its handover is cancelled as soon as its target may get no tasks, and is then planned again.

**Test.** `PlannedMoveTest.movesToANewWorkerWithoutKafkaArePlannedAgain`.

**Cost.** None.
