# The gap of an empty partition named "offsets 0 to -1"

**Found by.** It was a lead, which the developers (models) reproduced in a unit test.

**How it showed.** The reset of a partial task stores a gap for every partition, and that of an empty one was described as the loss of "offsets 0 to -1".

**Cause.** The description assumed a range with at least one offset of the current log.

**Fix.** An empty range is described as "no records", and one that ends at the start of a new log as "the records that Kafka lost".

**Test.** `AcceptedGapTest`.

**Cost.** None.
