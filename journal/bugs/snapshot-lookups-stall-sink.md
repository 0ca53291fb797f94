# A sink read the disk for each row inside the shared transaction

**Found by.** A rack loss with 750 MB a task, in which one sink committed twice in 56 s, and an independent test that reproduced it on one machine.

**How it showed.** After an owner's recovery, with 0.5 ms for each read of the disk, a healthy owner's rows were 49 to 57 s late in the topic.

**Cause.** A scan moves its versions to the disk once its buffer is full. The encoder looked up each row of a snapshot there, in the frame's order, so nearly every row read a block.
That encoding is a part of the one transaction that all owners of the sink share.

**Fix.** `LookupQueue` holds such a frame back until `FrameLookup` has its results, and the encoder fails if a frame would need the disk. The keys are sorted by hash, and a frame with
eight or more keys for each file reads whole files. 80,000 keys take 10 reads in place of about 96,000.

- Moving the lookups to a job of their own is not enough. A small worker has one background thread, so the encoding would wait behind it. A step therefore ends after 16 reads.
- Frames whose scans are in memory skip the queue, so an ordinary recovery takes no further hop.

An independent rerun had a worst delay of 0.2 s, and 0.9 s when the sink restarted too, with 156 and 315 reads.

**Cost.** A looked-up frame holds 16 bytes for each row until it is encoded. They are charged to the `sinks` area, and no lookup starts while they exceed two frames.

**Test.** `WrittenVersionsTest.frameIsLookedUpInShortStepsWithFewReads` bounds the reads. `SinkMemoryTest` fails if a frame bypasses the queue.
