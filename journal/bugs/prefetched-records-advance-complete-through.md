# Prefetched records of a lost log advanced `complete_through`

**Found by.** The simulation, in the seed -301240002.

**How it showed.** A source waited at its emit limit while its reader held prefetched records. Kafka returned to a copy that ended within those records, and acknowledged a new event in the same
leader epoch. The source then passed the new end offset with the old records, so rows claimed to be complete through a time after that event. It stopped only afterwards.

**Cause.** After a possible restore, a source looks up its last batch before it accepts an end offset that this batch covers. It took the last polled batch, and assumed that any later one
would be fetched after the restore. A source that is held back has up to eight responses that it has not polled.

**Fix.** The lookup takes the last fetched batch. An end offset that falls also counts as a possible restore, however soon it follows the previous one.

**Rejected.** Reopening the reader drops those responses too, but a broker that takes 2 s for each answer would then never deliver a record.

**Cost.** One more lookup in those two cases.

**Test.** `RestoredKafkaScheduleTest.prefetchedRecordsOfALostLogAdvanceNoCompleteThrough`, and `RestoredBrokerIT.readerNamesItsPrefetchedBatchBeforeThePoll`.
