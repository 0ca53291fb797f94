# An added view's `complete_through` does not show its catch-up

**Found by.** A developer (a model), from an unconfirmed lead, by reading the code.

**How it shows.** The value is null until the view has caught up, although the manual said that it tells how far the view is.

**Cause.** A source pairs a time with an end offset that it has asked Kafka for, so it has no such pair inside its initial backlog. A record's timestamp
is by default its producer's, and does not bound when later records were acknowledged. A time derived from it could break P5.

**Fix.** No code changed. Null is the only safe value, and the manual now says so. A second reader (a model) confirmed from the code of da05373 that it did the same:
its `PartitionMonitor` also reports time 0 until the source reaches the first end offset that it has seen.

**Test.** None.
