# A recovery soon after a source's move read the partition again

**Partly fixed. Found by** the run with 2,000 workers.

**How it showed.** Six recoveries of owners took 3.3 to 12.4 s, and six others at most 2.7 s. The logs give each slow one a move of a source:

| Recovery | The last move before the replay | Its cause |
| --- | --- | --- |
| 8.7 s | 4 s | A slow worker |
| 12.4 s | 3 s | A slow worker |
| 3.3 s | 2 s | Rebalancing |
| 6.5 s | Under 1 s | Rebalancing |
| 6.8 s | 17 s | Rebalancing |
| 3.8 s | 3 s | Rebalancing |

**Cause.** A moved source began with an empty output buffer. Its refill failed in two ways.

- It waited for 5 s, so that it would not compete with the replays after a failure. A planned move has no such replays, and five of the six losses fell into that time.
- It began at the trim offset, which follows the oldest *retained* checkpoint. The buffers' sizes show that this was about 280 s old, whereas a recovery needs the 65 to 120 s after the *newest* checkpoints.
  So the refill reached those last. That is my explanation of the loss after 17 s, from samples of 10 s.

**Fix.** The refill now goes from the newest offsets to the oldest. The target of a planned move begins it during the preload, with a load of the source that is never started, and the next epoch takes its batches and continues at once.

That load reads only below its checkpoint's position, so each record is verified as in any backfill. It does not read on towards the running source, because nothing would show that both have read the same log after a truncation.
Sending the old buffer over the network would need a new message, and would load the worker that the source is leaving.

**Test.** `RecoveryWorkTest.targetOfAMoveFillsTheOutputBufferBeforeTheHandover`, `refillReachesTheNewestCheckpointsBeforeTheTrimOffset` and `movedSourceRefillsItsBufferWithoutDelay`. The run with 2,000 workers was not repeated.

**What remains.** The offsets after the source's last checkpoint, about 100,000 and those of the preload, are read just after the move. A source that leaves a slow worker has no preload, so it reads everything then.
`ownerThatFailsJustAfterAMoveOfItsSourceReplaysFromTheBuffer` is still expected to fail.

**Cost.** A source's move begins up to 5 s later, also after SIGTERM. Every move now reads the buffer's range from Kafka, where receivers' checkpoints had sometimes made that unnecessary within 5 s.
